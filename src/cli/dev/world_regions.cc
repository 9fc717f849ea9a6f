#include "cli/dev/world_regions.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace wakedb {
namespace {

struct WorldRegion {
  std::string_view name;
  double latitude_degrees;
  double longitude_degrees;
};

constexpr WorldRegion kRegions[] = {
    {"virginia", 39.0, -77.5},   {"oregon", 45.8, -119.7},   {"dallas", 32.8, -96.8},
    {"sao-paulo", -23.5, -46.6}, {"london", 51.5, -0.1},     {"frankfurt", 50.1, 8.7},
    {"stockholm", 59.3, 18.1},   {"cape-town", -33.9, 18.4}, {"mumbai", 19.1, 72.9},
    {"singapore", 1.4, 103.8},   {"tokyo", 35.7, 139.7},     {"sydney", -33.9, 151.2},
};

constexpr double kEarthRadiusKm = 6371;
constexpr double kFiberKmPerMs = 200;
// Cable length over great-circle distance.
constexpr double kPathInflation = 1.4;
constexpr double kSwitchingDelayMs = 3;

double ToRadians(double degrees) { return degrees * std::numbers::pi / 180; }

}  // namespace

std::vector<std::string> GetWorldRegionNames() {
  std::vector<std::string> names;
  for (const WorldRegion& region : kRegions) names.emplace_back(region.name);
  return names;
}

std::optional<int> EstimateRoundTripMs(std::string_view first_region,
                                       std::string_view second_region) {
  const auto* first = std::ranges::find(kRegions, first_region, &WorldRegion::name);
  const auto* second = std::ranges::find(kRegions, second_region, &WorldRegion::name);
  if (first == std::end(kRegions) || second == std::end(kRegions)) return std::nullopt;
  if (first == second) return 0;
  const double first_latitude = ToRadians(first->latitude_degrees);
  const double second_latitude = ToRadians(second->latitude_degrees);
  const double longitude_difference =
      ToRadians(first->longitude_degrees - second->longitude_degrees);
  const double distance_km =
      kEarthRadiusKm * std::acos(std::sin(first_latitude) * std::sin(second_latitude) +
                                 std::cos(first_latitude) * std::cos(second_latitude) *
                                     std::cos(longitude_difference));
  return std::lround(2 * distance_km * kPathInflation / kFiberKmPerMs + kSwitchingDelayMs);
}

}  // namespace wakedb
