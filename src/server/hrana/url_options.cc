#include "server/hrana/url_options.h"

#include "database/api/statement_hints.h"

namespace wakedb {
namespace {

constexpr std::string_view kStalenessSegment = "max-staleness-ms";
constexpr std::string_view kErrorCodesSegment = "extended-error-codes";

bool ConsumeNamedSegment(std::string_view& path, std::string_view name) {
  std::string_view remaining = path;
  if (!path.starts_with(name) || ConsumePathSegment(remaining) != name) return false;
  path = remaining;
  return true;
}

}  // namespace

Duration UrlOptions::GetDefaultStaleness(const DatabaseAccess& access, const Session& session,
                                         const Program& program) const {
  // A concurrent transaction would take its snapshot from a replica within the bound.
  if ((!max_staleness && !access.max_staleness) || session.IsInTransaction() ||
      !IsStatelessRead(program)) {
    return Duration::zero();
  }
  return std::min(max_staleness.value_or(Duration::max()),
                  access.max_staleness.value_or(Duration::max()));
}

std::string UrlOptions::FormatSegments() const {
  std::string text;
  if (max_staleness) text = fmt::format("{}/{}/", kStalenessSegment, *max_staleness / 1ms);
  if (has_extended_error_codes) text.append(kErrorCodesSegment) += '/';
  return text;
}

Result<UrlOptions> ConsumeUrlOptions(std::string_view& path) {
  for (UrlOptions options;;) {
    if (!options.max_staleness && ConsumeNamedSegment(path, kStalenessSegment)) {
      const Result<Duration> bound = ParseStaleness(ConsumePathSegment(path));
      if (!bound) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "{}: {}. A driver's URL needs the trailing slash of {}/N/",
                         kStalenessSegment, bound.error().message, kStalenessSegment);
      }
      options.max_staleness = *bound;
    } else if (ConsumeNamedSegment(path, kErrorCodesSegment)) {
      options.has_extended_error_codes = true;
    } else {
      return options;
    }
  }
}

std::string_view ConsumePathSegment(std::string_view& path) {
  const std::string_view segment = path.substr(0, path.find('/'));
  path.remove_prefix(segment.size());
  while (path.starts_with('/')) path.remove_prefix(1);
  return segment;
}

}  // namespace wakedb
