#pragma once

// The `base_url` of a response holds its stream's checkpoint, because two drivers keep that URL
// when they discard their baton. See journal/stream-urls.md.

#include "database/api/session.h"
#include "http/message.h"
#include "server/hrana/url_options.h"
#include "server/options.h"

namespace wakedb {

// The path segment before the encoded checkpoint. It follows any other segment of a base URL.
inline constexpr std::string_view kStreamSegment = "stream/";

inline bool HasWildcardHost(std::string_view public_url) {
  return public_url.empty() || public_url == "http://*" || public_url == "https://*";
}

// What the node that receives a request from its client knows about the client's URLs.
struct StreamUrl {
  // Lowers the default bound of this request, and of those that follow its response's URL.
  void LowerMaxStaleness(Duration bound);

  // The base URL without a checkpoint, with a trailing slash. If empty, the response has none.
  std::string prefix;
  // From the request's URL. Empty if that has none.
  std::string encoded_checkpoint;
  UrlOptions options;

  WAKEDB_FIELDS(prefix, encoded_checkpoint, options)
};

// Returns the URL under which the client reaches this region, without a trailing slash. It is empty
// if the request has no valid Host, which every driver sends. Fails if the client may have used
// https and the URL would not: without one, a driver would silently lose its stream's state.
Result<std::string> FindPublicUrl(const HranaOptions& options,
                                  std::span<const HttpHeaderView> headers);

// Proxies log URLs, so a checkpoint is encrypted. It names no stream, and grants no access.
class CheckpointCipher {
 public:
  explicit CheckpointCipher(std::string_view cluster_secret);

  // Returns base64url text.
  std::string EncryptCheckpoint(const SessionCheckpoint& checkpoint,
                                std::string_view database_name) const;
  // Fails with kInvalidArgument unless that function produced `text` for this database and secret.
  Result<SessionCheckpoint> DecryptCheckpoint(std::string_view text,
                                              std::string_view database_name) const;

 private:
  const std::string key_;
};

}  // namespace wakedb
