#pragma once

#include <optional>
#include <string>
#include <vector>

namespace wakedb {

// The 12 regions of `wakedb dev --regions world`.
std::vector<std::string> GetWorldRegionNames();

// A model based on distance, not a measurement. Absent unless both are world regions.
std::optional<int> EstimateRoundTripMs(std::string_view first_region,
                                       std::string_view second_region);

}  // namespace wakedb
