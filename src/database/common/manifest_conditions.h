#pragma once

// What a request requires of the manifest that its compare-and-swap replaces (D5).

#include "database/api/administration.h"
#include "storage/manifest.h"

namespace wakedb {

// Fails with kNotFound if `conditions` have a selector that `manifest` does not match.
Status CheckSelector(const std::string& name, const Manifest& manifest,
                     const RequestConditions& conditions);

// Also fails if `manifest` has delete protection, or has not expired by the `expiry_time` of
// `conditions`.
Status CheckMayDelete(const std::string& name, const Manifest& manifest,
                      const RequestConditions& conditions);

}  // namespace wakedb
