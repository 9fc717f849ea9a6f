#include "server/jwt.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/pem.h>

#include "runtime/openssl_pointer.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

class JwtTest : public testing::Test {
 protected:
  std::string SignPayload(std::string_view payload) const {
    return SignJwt(payload, key_pair.private_key).value();
  }
  Result<TokenClaims> VerifyPayload(std::string_view payload) const {
    return VerifyJwt(SignPayload(payload), public_keys);
  }

  const PemKeyPair key_pair = GenerateKeyPair();
  const std::vector<PublicKey> public_keys = ParsePublicKeys(key_pair.public_key).value();
};

TEST_F(JwtTest, InterpretsLibsqlClaims) {
  using enum AccessLevel;
  const std::tuple<std::string_view, AccessLevel, AccessLevel> cases[] = {
      {"{}", kReadWrite, kReadWrite},
      {R"({"a":"ro","exp":null})", kReadOnly, kReadOnly},
      {R"({"id":"shop","a":null,"p":null})", kReadWrite, kNone},
      {R"({"id":null,"a":null,"p":{"ro":{"ns":["shop"]}}})", kReadOnly, kNone},
      {R"({"id":""})", kNone, kNone},
      {R"({"p":{"rw":{"ns":[]},"ro":null}})", kNone, kNone},
      {R"({"id":"shop"})", kReadWrite, kNone},
      {R"({"id":"shop","a":"ro"})", kReadOnly, kNone},
      {R"({"p":{}})", kNone, kNone},
      {R"({"p":{"ddl":{"ns":["shop"]},"ro":{"ns":null,"tags":["blog"]}}})", kReadWrite, kNone},
      {R"({"id":"blog","p":{"roa":{"ns":["shop"]}}})", kReadOnly, kNone},
      {R"({"p":{"rw":{"ns":["shop"]},"ro":{"ns":["shop","blog"]}}})", kReadWrite, kReadOnly}};
  for (const auto& [payload, expected_shop_level, expected_blog_level] : cases) {
    ASSERT_OK_AND_ASSIGN(const TokenClaims claims, VerifyPayload(payload));
    EXPECT_EQ(claims.GetAccessLevel("shop"), expected_shop_level) << payload;
    EXPECT_EQ(claims.GetAccessLevel("blog"), expected_blog_level) << payload;
    EXPECT_FALSE(claims.is_admin) << payload;
  }
  EXPECT_TRUE(VerifyPayload(R"({"admin":true})").value().is_admin);
  EXPECT_FALSE(VerifyPayload(R"({"admin":"false"})").value().is_admin);
}

TEST_F(JwtTest, RejectsDeeplyNestedClaims) {
  const auto nest_claim = [](size_t depth) {
    return R"({"iat":)" + std::string(depth - 1, '[') + std::string(depth - 1, ']') + "}";
  };
  EXPECT_OK(VerifyPayload(nest_claim(64)));
  for (const size_t depth : {65, 6000})
    EXPECT_ERROR(VerifyPayload(nest_claim(depth)), ErrorCode::kUnauthenticated, "nested deeper");
}

TEST_F(JwtTest, RejectsMistypedClaims) {
  for (const char* payload : {"", "null", "[]", R"({"id":7})", R"({"a":"all"})", R"({"p":[]})",
                              R"({"p":{"rw":{"ns":[1]}}})",
                              R"({"p":{"rw":{"ns":{"excluded":"shop"}}}})", R"({"exp":"never"})"}) {
    EXPECT_ERROR(VerifyPayload(payload), ErrorCode::kUnauthenticated) << payload;
  }
}

TEST_F(JwtTest, NullOrMalformedScopeDoesNotGrantEveryDatabase) {
  for (const char* payload :
       {R"({"id":null})", R"({"p":null})", R"({"id":null,"a":"ro","p":null})", R"({"id":[]})",
        R"({"id":{}})", R"({"id":false})", R"({"p":""})", R"({"p":false})", R"({"a":""})"}) {
    EXPECT_ERROR(VerifyPayload(payload), ErrorCode::kUnauthenticated) << payload;
  }
}

TEST_F(JwtTest, IsValidFromNotBeforeUntilExpiry) {
  ASSERT_OK_AND_ASSIGN(const TokenClaims claims, VerifyPayload(R"({"nbf":100,"exp":200})"));
  EXPECT_ERROR(claims.CheckValidity(WallTime(99s)), ErrorCode::kUnauthenticated, "not valid yet");
  EXPECT_OK(claims.CheckValidity(WallTime(100s)));
  EXPECT_ERROR(claims.CheckValidity(WallTime(200s)), ErrorCode::kUnauthenticated, "expired");
  EXPECT_OK(VerifyPayload(R"({"exp":1e300})").value().CheckValidity(WallTime(200s)));
}

TEST_F(JwtTest, RejectsOtherAlgorithmsAndChangedClaims) {
  const std::string token = SignPayload(R"({"id":"shop"})");
  for (const char* header : {R"({"alg":"none"})", R"({"alg":"HS256"})", "{}", "7", "{"}) {
    EXPECT_ERROR(
        VerifyJwt(absl::WebSafeBase64Escape(header) + token.substr(token.find('.')), public_keys),
        ErrorCode::kUnauthenticated, "EdDSA");
  }
  const std::string other_token = SignPayload("{}");
  const std::string unsigned_token = other_token.substr(0, other_token.rfind('.'));
  EXPECT_ERROR(VerifyJwt(unsigned_token + token.substr(token.rfind('.')), public_keys),
               ErrorCode::kUnauthenticated, "signature");
  EXPECT_ERROR(VerifyJwt(unsigned_token + '.', public_keys), ErrorCode::kUnauthenticated,
               "signature");
  EXPECT_ERROR(VerifyJwt(unsigned_token, public_keys), ErrorCode::kUnauthenticated, "three");
}

TEST_F(JwtTest, AcceptsTheAlgorithmNameEd25519) {
  const std::string message = absl::WebSafeBase64Escape(R"({"alg":"Ed25519"})") + ".e30";
  const OpenSslPointer<BIO, BIO_free> bio(BIO_new_mem_buf(key_pair.private_key.c_str(), -1));
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key(
      PEM_read_bio_PrivateKey(bio.get(), nullptr, nullptr, nullptr));
  const OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free> context(EVP_MD_CTX_new());
  std::string signature(64, '\0');
  size_t size = signature.size();
  ASSERT_EQ(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key.get()), 1);
  ASSERT_EQ(EVP_DigestSign(context.get(), reinterpret_cast<unsigned char*>(signature.data()), &size,
                           reinterpret_cast<const unsigned char*>(message.data()), message.size()),
            1);
  EXPECT_OK(VerifyJwt(message + '.' + absl::WebSafeBase64Escape(signature), public_keys));
}

TEST_F(JwtTest, RejectsATokenForAnotherAudience) {
  for (const char* payload : {R"({"aud":"billing"})", R"({"aud":["billing"]})", R"({"aud":[]})",
                              R"({"aud":{"excluded":"wakedb"}})", R"({"aud":[1,"wakedb"]})"}) {
    EXPECT_ERROR(VerifyPayload(payload), ErrorCode::kUnauthenticated, "aud");
  }
  EXPECT_OK(VerifyPayload(R"({"aud":"wakedb"})"));
  EXPECT_OK(VerifyPayload(R"({"aud":["billing","wakedb"]})"));
}

TEST_F(JwtTest, RejectsWhitespaceAndPadding) {
  for (const char* suffix : {" ", "\n", "=="}) {
    EXPECT_ERROR(VerifyJwt(SignPayload("{}") + suffix, public_keys), ErrorCode::kUnauthenticated,
                 "base64url");
  }
}

// RFC 8037, appendix A.4. Its payload is not JSON, which is checked after the signature.
TEST_F(JwtTest, AcceptsTheSignatureOfThePublishedExample) {
  EXPECT_ERROR(
      VerifyJwt("eyJhbGciOiJFZERTQSJ9.RXhhbXBsZSBvZiBFZDI1NTE5IHNpZ25pbmc.hgyY0il_MGCjP0JzlnL"
                "WG1PPOt7-09PGcvMg3AIbQR6dWbhijcNR4ki4iylGjg5BhVsPt9g7sVvpAr_MuM0KAg",
                ParsePublicKeys("11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo").value()),
      ErrorCode::kUnauthenticated, "malformed claims");
}

TEST_F(JwtTest, ReadsRawKeysBesidePemKeys) {
  const std::string pem = GenerateKeyPair().public_key;
  const std::string raw = absl::WebSafeBase64Escape(public_keys[0].bytes);
  const std::string token = SignPayload("{}");
  EXPECT_OK(VerifyJwt(token, ParsePublicKeys(raw + pem).value()));
  EXPECT_OK(VerifyJwt(token, ParsePublicKeys(pem + raw).value()));
  EXPECT_OK(VerifyJwt(token, ParsePublicKeys(pem + raw + "\r\n" + pem).value()));
  EXPECT_EQ(ParsePublicKeys("# retired: " + raw + "\n" + pem).value().size(), 1U);
}

TEST_F(JwtTest, AcceptsAnyConfiguredKey) {
  const std::string other_key = GenerateKeyPair().public_key;
  const std::string token = SignPayload("{}");
  EXPECT_ERROR(VerifyJwt(token, ParsePublicKeys(other_key).value()), ErrorCode::kUnauthenticated);
  EXPECT_OK(VerifyJwt(token, ParsePublicKeys(other_key + key_pair.public_key).value()));
  EXPECT_OK(VerifyJwt(
      token, ParsePublicKeys(absl::WebSafeBase64Escape(public_keys[0].bytes) + "\r\n").value()));
  EXPECT_ERROR(ParsePublicKeys(key_pair.private_key), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(ParsePublicKeys(""), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace wakedb
