#include "server/authenticator.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "base/bytes.h"
#include "runtime/runtime.h"
#include "server/json_writer.h"
#include "server/text.h"

namespace wakedb {
namespace {

constexpr size_t kCacheGenerationBytes = 8 * kMiB;
constexpr size_t kCacheEntryOverheadBytes = 256;
// A later "iat", such as one in milliseconds, would exempt the token from revocations.
constexpr WallTime::duration kMaxIssuerClockLead = 1min;
// Between this node and the issuer, and between it and the node that stored a revocation time.
constexpr WallTime::duration kMaxReissueClockSkew = 250ms;
// Bounds the wait for a revocation time that a wrong clock has stored.
constexpr WallTime::duration kMaxAwaitedRevocationLead = 10s;

}  // namespace

void DatabaseAccess::RestrictQuery(QueryRequest& query) const {
  query.is_read_only = is_read_only;
  query.token_issue_time = token_issue_time;
  if (!token_issue_time) return;
  Freshness& freshness = query.freshness;
  freshness.LowerMaxStaleness(kMaxRevocationDelay);  // R5
  // R4: a copy from before the token was issued can be that of an earlier database of this name. A
  // commit token excludes that by its database id.
  if (freshness.min_token || freshness.max_staleness == Duration::zero()) return;
  const Duration token_age = std::max<Duration>(GetWallTime() - *token_issue_time, 0s);
  freshness.LowerMaxStaleness(token_age);
}

Authenticator::Authenticator(AuthenticationOptions options, RevocationTracker* revocations)
    : options_(std::move(options)),
      revocations_(revocations),
      caches_by_worker_(GetRuntime().GetWorkerCount()) {}

Result<DatabaseAccess> Authenticator::AuthorizeDatabase(std::string_view token,
                                                        std::string_view database_name) {
  if (options_.is_insecure_dev) return DatabaseAccess{.is_read_only = false};
  const WallTime now = GetWallTime();
  ASSIGN_OR_RETURN(const TokenClaims* const claims, AuthenticateToken(token, now));
  const AccessLevel level = claims->GetAccessLevel(database_name);
  if (level == AccessLevel::kNone) {
    return MakeError(ErrorCode::kPermissionDenied, "the token grants no access to database \"{}\"",
                     database_name);
  }
  DatabaseAccess access{.is_read_only = level == AccessLevel::kReadOnly,
                        .max_staleness = claims->max_staleness};
  // A token for every database belongs to no tenant, so no database's revocation ends it.
  if (claims->default_access == AccessLevel::kNone) {
    const bool is_plausible = claims->issue_time <= now + kMaxIssuerClockLead;
    access.token_issue_time = is_plausible ? claims->issue_time : WallTime();
    if (revocations_ != nullptr) {
      RETURN_IF_ERROR(
          revocations_->CheckAccess(std::string(database_name), access.token_issue_time));
    }
  }
  return access;
}

Duration Authenticator::GetReissueDelay(const std::string& database_name) const {
  if (options_.is_insecure_dev) return {};
  const WallTime now = revocations_ != nullptr ? revocations_->GetClockTime() : GetWallTime();
  const WallTime known_time =
      revocations_ != nullptr ? revocations_->GetRevocationTime(database_name) : WallTime();
  return GetReissueDelay(std::max(known_time, now + kMaxReissueClockSkew));
}

Duration Authenticator::GetReissueDelay(WallTime revocation_time) const {
  if (options_.is_insecure_dev) return {};
  const WallTime now = revocations_ != nullptr ? revocations_->GetClockTime() : GetWallTime();
  const WallTime issue_time = std::chrono::ceil<std::chrono::seconds>(
      std::min(revocation_time, now + kMaxAwaitedRevocationLead));
  return std::max<Duration>(issue_time + kMaxReissueClockSkew - now, Duration::zero());
}

std::optional<MissedNotice> Authenticator::FindMissedNotice(
    const std::string& database_name) const {
  return revocations_ != nullptr ? revocations_->FindMissedNotice(database_name) : std::nullopt;
}

Result<std::string> Authenticator::AuthorizeAdministration(std::string_view token) {
  if (options_.is_insecure_dev) return std::string();
  ASSIGN_OR_RETURN(const TokenClaims* const claims, AuthenticateToken(token, GetWallTime()));
  if (claims->is_admin) return claims->admin_prefix;
  return MakeError(ErrorCode::kPermissionDenied,
                   "administration needs a token from `wakedb token create --admin`");
}

Status Authenticator::CheckRequestOrigin(std::span<const HttpHeaderView> headers) const {
  if (!options_.is_insecure_dev) return {};
  for (const std::string_view name : {"Host", "Origin"}) {
    const std::optional<std::string_view> value = FindHeader(headers, name);
    // The authority follows the last slash of an origin, and is all of a Host.
    if (!value || IsLoopbackHost(RemovePort(value->substr(value->rfind('/') + 1)))) continue;
    const bool is_origin = name == "Origin";
    if (is_origin && std::ranges::count(options_.cors_allowed_origins, *value) > 0) continue;
    return MakeError(ErrorCode::kPermissionDenied,
                     "{} {} is not a loopback name, which a node without authentication requires{}",
                     name, QuoteExcerpt(*value), is_origin ? " outside cors_allowed_origins" : "");
  }
  return {};
}

Result<const TokenClaims*> Authenticator::AuthenticateToken(std::string_view token, WallTime now) {
  if (token.empty()) {
    return MakeError(ErrorCode::kUnauthenticated, "the request has no bearer token");
  }
  TokenCache& cache = caches_by_worker_[GetRuntime().GetWorkerIndex()];
  auto entry = cache.current.find(ToAbslView(token));
  if (entry == cache.current.end()) {
    auto previous_entry = cache.previous.extract(ToAbslView(token));
    ASSIGN_OR_RETURN(TokenClaims claims, previous_entry ? std::move(previous_entry.mapped())
                                                        : VerifyJwt(token, options_.public_keys));
    if (cache.current_bytes >= kCacheGenerationBytes) {
      cache.previous = std::exchange(cache.current, {});
      cache.current_bytes = 0;
    }
    cache.current_bytes += token.size() + kCacheEntryOverheadBytes;
    entry = cache.current.emplace(std::string(token), std::move(claims)).first;
  }
  RETURN_IF_ERROR(entry->second.CheckValidity(now));
  return &entry->second;
}

std::string_view FindBearerToken(std::span<const HttpHeaderView> headers) {
  constexpr absl::string_view kScheme = "Bearer ";
  const absl::string_view value = ToAbslView(FindHeader(headers, "Authorization").value_or(""));
  if (!absl::StartsWithIgnoreCase(value, kScheme)) return {};
  return ToStdView(absl::StripAsciiWhitespace(value.substr(kScheme.size())));
}

bool IsLoopbackHost(std::string_view host) {
  return (host.starts_with("127.") && host.find_first_not_of("0123456789.") == host.npos) ||
         host == "::1" || absl::EqualsIgnoreCase(ToAbslView(host), "localhost") ||
         absl::EndsWithIgnoreCase(ToAbslView(host), ".localhost");
}

std::string_view RemovePort(std::string_view authority) {
  return authority.starts_with('[') ? authority.substr(1, authority.find(']') - 1)
                                    : authority.substr(0, authority.find(':'));
}

}  // namespace wakedb
