#include "base/sha256.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "base/result.h"

namespace wakedb {
namespace {

const EVP_MD* GetSha256() {
  // EVP_sha256() would repeat the provider lookup, under a global lock, on every use.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  return algorithm;
}

}  // namespace

Sha256Digest ComputeSha256(std::string_view message) {
  Sha256Digest digest;
  WAKEDB_CHECK(EVP_Digest(message.data(), message.size(), digest.bytes.data(), nullptr, GetSha256(),
                          nullptr) == 1);
  return digest;
}

Sha256Digest ComputeHmacSha256(std::string_view key, std::string_view message) {
  Sha256Digest digest;
  WAKEDB_CHECK(HMAC(GetSha256(), key.data(), key.size(),
                    reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                    digest.bytes.data(), nullptr) != nullptr);
  return digest;
}

bool AreEqualInConstantTime(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace wakedb
