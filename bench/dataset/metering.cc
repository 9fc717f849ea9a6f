// Electricity metering for apartment buildings, in plain SQL: a time series with a composite
// primary key, a rollup that an upsert maintains, a view and a NOCASE index. This schema is held
// out: tune nothing on it.

#include <algorithm>
#include <map>

#include "bench/dataset/random.h"
#include "bench/dataset/schemas.h"

namespace wakedb::bench {
namespace {

// Unit 0 is the building's main meter, which reports hourly. The 20 apartments report daily.
constexpr int64_t kApartmentsPerBuilding = 20;
constexpr int64_t kMetersPerBuilding = 1 + kApartmentsPerBuilding;
constexpr int64_t kSecondsPerHour = 3600;
constexpr int64_t kHoursPerDay = 24;
constexpr int64_t kHoursPerWeek = 7 * kHoursPerDay;
constexpr int64_t kHoursPerPeriod = 30 * kHoursPerDay;
constexpr int64_t kPeriodCount = 8;
constexpr int64_t kHourCount = kPeriodCount * kHoursPerPeriod;
constexpr int64_t kDayCount = kHourCount / kHoursPerDay;
constexpr int64_t kDailyReadingsPerBuilding = kApartmentsPerBuilding + kHoursPerDay;
constexpr int64_t kChartHourCount = 12 * kHoursPerWeek;
static_assert(kHourCount >= Table::kRangeRowCount);

bool IsMainMeter(int64_t meter) { return meter % kMetersPerBuilding == 0; }
int64_t GetIntervalHours(int64_t meter) { return IsMainMeter(meter) ? 1 : kHoursPerDay; }
// Hour 0 is 2024-01-01 00:00 UTC.
int64_t GetUnixTime(int64_t hour) { return 1'704'067'200 + hour * kSecondsPerHour; }

class MeteringDataset final : public Dataset {
 public:
  MeteringDataset(uint64_t seed, int64_t scale)
      : seed_(HashNumber(seed, 0)),
        buildings_{"buildings",
                   {"id", "name", "address", "cents_per_kwh", "access_notes"},
                   scale,
                   [this](int64_t id) { return GenerateBuilding(id); }},
        customers_{"customers",
                   {"id", "email", "name", "billing_address"},
                   scale * kMetersPerBuilding,
                   [this](int64_t id) { return GenerateCustomer(id); }},
        meters_{"meters",
                {"id", "serial", "building_id", "unit", "customer_id", "model", "location"},
                customers_.row_count,
                [this](int64_t id) { return GenerateMeter(id); }},
        readings_{"readings",
                  {"meter_id", "read_at", "energy_wh", "peak_watts", "quality", "received_at"},
                  scale * kDailyReadingsPerBuilding * kDayCount,
                  [this](int64_t row_number) { return GenerateReadingInArrivalOrder(row_number); }},
        period_totals_{"period_totals",
                       {"meter_id", "period", "energy_wh", "reading_count"},
                       meters_.row_count * kPeriodCount,
                       [this](int64_t row_number) { return GeneratePeriodTotal(row_number); }},
        events_{"events",
                {"id", "meter_id", "raised_at", "kind", "detail"},
                meters_.row_count * ScatteredRelation::kChildrenPerParent,
                [this](int64_t id) { return GenerateEvent(id); }},
        meter_customers_(HashNumber(seed, 1), meters_.row_count),
        serial_numbers_(HashNumber(seed, 2), 10'000'000'000),
        meter_events_(seed, meters_.row_count) {}

  std::string GetSchemaSql() const override {
    return R"(
      CREATE TABLE buildings (id INTEGER PRIMARY KEY, name TEXT NOT NULL, address TEXT NOT NULL,
        cents_per_kwh INTEGER NOT NULL, access_notes TEXT);
      CREATE TABLE customers (id INTEGER PRIMARY KEY, email TEXT NOT NULL COLLATE NOCASE UNIQUE,
        name TEXT NOT NULL, billing_address TEXT);
      CREATE TABLE meters (id INTEGER PRIMARY KEY, serial TEXT NOT NULL COLLATE NOCASE UNIQUE,
        building_id INTEGER NOT NULL REFERENCES buildings (id), unit INTEGER NOT NULL,
        customer_id INTEGER REFERENCES customers (id) ON DELETE SET NULL, model TEXT NOT NULL,
        location TEXT, version INTEGER NOT NULL DEFAULT 0, UNIQUE (building_id, unit));
      CREATE INDEX idx_meters_customer ON meters (customer_id);
      CREATE TABLE readings (meter_id INTEGER NOT NULL REFERENCES meters (id) ON DELETE CASCADE,
        read_at INTEGER NOT NULL, energy_wh INTEGER NOT NULL CHECK (energy_wh >= 0),
        peak_watts INTEGER, quality TEXT NOT NULL CHECK (quality IN ('measured', 'estimated')),
        received_at INTEGER NOT NULL DEFAULT (unixepoch()),
        PRIMARY KEY (meter_id, read_at)) WITHOUT ROWID;
      CREATE TABLE period_totals (
        meter_id INTEGER NOT NULL REFERENCES meters (id) ON DELETE CASCADE,
        period INTEGER NOT NULL, energy_wh INTEGER NOT NULL, reading_count INTEGER NOT NULL,
        PRIMARY KEY (meter_id, period));
      CREATE TABLE events (id INTEGER PRIMARY KEY,
        meter_id INTEGER NOT NULL REFERENCES meters (id) ON DELETE CASCADE,
        raised_at INTEGER NOT NULL, kind TEXT NOT NULL, detail TEXT);
      CREATE INDEX idx_events_meter_time ON events (meter_id, raised_at DESC);
      CREATE VIEW apartment_readings AS
        SELECT m.building_id, m.unit, m.id AS meter_id, c.name AS customer, r.read_at, r.energy_wh
        FROM meters m JOIN customers c ON c.id = m.customer_id
        JOIN readings r ON r.meter_id = m.id WHERE m.unit > 0;)";
  }

  std::vector<Table> ListTables() const override {
    return {buildings_, customers_, meters_, readings_, period_totals_, events_};
  }

 private:
  std::string GetCustomerName(int64_t id) const { return GenerateText(HashNumber(seed_, id), 2); }
  // The meters have a resolution of 100 Wh.
  int64_t GetEnergyWh(int64_t meter, int64_t hour) const {
    return 100 * (20 + DrawInteger(seed_ + 1, meter, 80) +
                  DrawInteger(seed_ + 2, meter * kHourCount + hour, 40));
  }
  // `first_hour` must be the hour of a reading.
  int64_t SumEnergyWh(int64_t meter, int64_t first_hour, int64_t hour_count) const {
    int64_t sum = 0;
    for (int64_t offset = 0; offset < hour_count; offset += GetIntervalHours(meter)) {
      sum += GetEnergyWh(meter, first_hour + offset);
    }
    return sum;
  }
  // In seconds since hour 0.
  int64_t GetEventOffset(int64_t id) const {
    return id * kHourCount * kSecondsPerHour / events_.row_count;
  }

  Row GenerateBuilding(int64_t id) const {
    const uint64_t row_seed = HashNumber(seed_ + 3, id);
    return {id, GenerateText(row_seed, 2), GenerateText(row_seed + 1, 6),
            18 + DrawInteger(row_seed, 0, 20), GenerateText(row_seed + 2, 16)};
  }

  Row GenerateCustomer(int64_t id) const {
    const uint64_t row_seed = HashNumber(seed_ + 4, id);
    return {id, GenerateUniqueText(row_seed, id) + "@example.org", GetCustomerName(id),
            GenerateText(row_seed, 7)};
  }

  Row GenerateMeter(int64_t id) const {
    return {id,
            fmt::format("EM-{:010}", serial_numbers_.MapForward(id)),
            id / kMetersPerBuilding,
            id % kMetersPerBuilding,
            meter_customers_.MapForward(id),
            IsMainMeter(id) ? "three-phase 400" : "single-phase 80",
            GenerateText(HashNumber(seed_ + 5, id), 6)};
  }

  Row GenerateReading(int64_t meter, int64_t hour) const {
    const uint64_t row_seed = HashNumber(seed_ + 6, meter * kHourCount + hour);
    return {meter,
            GetUnixTime(hour),
            GetEnergyWh(meter, hour),
            100 * ((IsMainMeter(meter) ? 140 : 10) + DrawInteger(row_seed, 0, 40)),
            row_seed % 64 == 0 ? "estimated" : "measured",
            GetUnixTime(hour) + DrawInteger(row_seed, 1, 30)};
  }

  // A day has the midnight readings of all apartments, then each hour's of all main meters.
  Row GenerateReadingInArrivalOrder(int64_t row_number) const {
    const int64_t main_meter = row_number % buildings_.row_count * kMetersPerBuilding;
    const int64_t index_in_building = row_number / buildings_.row_count;
    const int64_t midnight_hour = index_in_building / kDailyReadingsPerBuilding * kHoursPerDay;
    const int64_t index_in_day = index_in_building % kDailyReadingsPerBuilding;
    return index_in_day < kApartmentsPerBuilding
               ? GenerateReading(main_meter + 1 + index_in_day, midnight_hour)
               : GenerateReading(main_meter, midnight_hour + index_in_day - kApartmentsPerBuilding);
  }

  Row GeneratePeriodTotal(int64_t row_number) const {
    const int64_t meter = row_number % meters_.row_count;
    const int64_t period = row_number / meters_.row_count;
    return {meter, period, SumEnergyWh(meter, period * kHoursPerPeriod, kHoursPerPeriod),
            kHoursPerPeriod / GetIntervalHours(meter)};
  }

  Row GenerateEvent(int64_t id) const {
    constexpr const char* kKinds[] = {"power_outage",   "power_restored",   "voltage_sag",
                                      "clock_adjusted", "firmware_updated", "weak_signal"};
    const uint64_t row_seed = HashNumber(seed_ + 7, id);
    return {id, meter_events_.GetParent(id), GetUnixTime(0) + GetEventOffset(id),
            kKinds[row_seed % std::size(kKinds)],
            GenerateText(row_seed, 4 + DrawInteger(row_seed, 0, 16))};
  }

  // Selects the totals by week of the kChartHourCount hours that end with `last_hour`.
  Query BuildWeeklyChart(int64_t meter, int64_t last_hour) const {
    constexpr int64_t kSecondsPerWeek = kHoursPerWeek * kSecondsPerHour;
    const int64_t first_hour = std::max<int64_t>(0, last_hour - kChartHourCount + 1);
    Query query{.sql = fmt::format("SELECT read_at / {} AS week, sum(energy_wh) FROM readings "
                                   "WHERE meter_id = ?1 AND read_at BETWEEN ?2 AND ?3 "
                                   "GROUP BY week ORDER BY week",
                                   kSecondsPerWeek),
                .arguments = {meter, GetUnixTime(first_hour), GetUnixTime(last_hour)},
                .leaf_rounds = 1};
    std::map<int64_t, int64_t> weekly_sums;
    for (int64_t hour = first_hour; hour <= last_hour; ++hour) {
      if (hour % GetIntervalHours(meter) != 0) continue;
      weekly_sums[GetUnixTime(hour) / kSecondsPerWeek] += GetEnergyWh(meter, hour);
    }
    for (const auto& [week, sum] : weekly_sums) query.expected_rows.push_back({week, sum});
    return query;
  }

  Query BuildIndexLookup(uint64_t key) const override {
    return meters_.BuildLookup(1, meters_.SelectRowNumber(key), 2);
  }

  Query BuildPrimaryKeyLookup(uint64_t key) const override {
    const Row reading = GenerateReadingInArrivalOrder(readings_.SelectRowNumber(key));
    return {.sql = "SELECT * FROM readings WHERE meter_id = ?1 AND read_at = ?2",
            .arguments = {reading[0], reading[1]},
            .expected_rows = {reading},
            .leaf_rounds = 1};
  }

  Query BuildList(uint64_t key) const override {
    const int64_t meter = meters_.SelectRowNumber(key);
    std::vector<int64_t> events = meter_events_.ListChildren(meter);
    std::ranges::reverse(events);
    return events_.BuildList("meter_id = ? ORDER BY raised_at DESC, id DESC", meter, events);
  }

  // One day's readings of a building's apartments.
  Query BuildJoin(uint64_t key) const override {
    const int64_t building = meters_.SelectRowNumber(key) / kMetersPerBuilding;
    const int64_t hour = DrawInteger(key, 1, kDayCount) * kHoursPerDay;
    Query query{.sql =
                    "SELECT unit, meter_id, customer, energy_wh FROM apartment_readings "
                    "WHERE building_id = ?1 AND read_at = ?2 ORDER BY unit",
                .arguments = {building, GetUnixTime(hour)},
                .leaf_rounds = 3};
    for (int64_t unit = 1; unit <= kApartmentsPerBuilding; ++unit) {
      const int64_t meter = building * kMetersPerBuilding + unit;
      query.expected_rows.push_back({unit, meter,
                                     GetCustomerName(meter_customers_.MapForward(meter)),
                                     GetEnergyWh(meter, hour)});
    }
    return query;
  }

  Query BuildRange(uint64_t key) const override {
    constexpr int64_t kRowCount = Table::kRangeRowCount;
    const int64_t meter = buildings_.SelectRowNumber(key) * kMetersPerBuilding;
    const int64_t first_hour = DrawInteger(key, 1, kHourCount - kRowCount + 1);
    return {.sql =
                "SELECT count(*), sum(energy_wh) FROM readings "
                "WHERE meter_id = ?1 AND read_at >= ?2 AND read_at < ?3",
            .arguments = {meter, GetUnixTime(first_hour), GetUnixTime(first_hour + kRowCount)},
            .expected_rows = {{kRowCount, SumEnergyWh(meter, first_hour, kRowCount)}},
            .leaf_rounds = 1};
  }

  // The chart ends at the meter's newest event.
  std::vector<Query> BuildPageLoad(uint64_t key) const override {
    const int64_t meter = meters_.SelectRowNumber(key);
    const int64_t newest_event = meter_events_.ListChildren(meter).back();
    return {BuildIndexLookup(key), buildings_.BuildLookup(0, meter / kMetersPerBuilding, 1),
            BuildJoin(key), BuildList(key),
            BuildWeeklyChart(meter, GetEventOffset(newest_event) / kSecondsPerHour)};
  }

  // A meter reports a reading, which is added to its total for the last billing period.
  Operation BuildInsert(uint64_t key, uint64_t write_id) const override {
    const int64_t meter = meters_.SelectRowNumber(key);
    const int64_t energy_wh = 100 * (20 + DrawInteger(write_id, 0, 120));
    Operation write = BuildPointUpdate(key, write_id);
    write.queries.push_back(
        {.sql = "INSERT INTO readings (meter_id, read_at, energy_wh, peak_watts, quality) "
                "VALUES (?1, ?2, ?3, ?4, 'measured')",
         .arguments = {meter, GetInsertionTime(write_id), energy_wh, 3000},
         .leaf_rounds = 1});
    write.queries.push_back(
        {.sql = "INSERT INTO period_totals VALUES (?1, ?2, ?3, 1) ON CONFLICT (meter_id, period) "
                "DO UPDATE SET energy_wh = energy_wh + excluded.energy_wh, "
                "reading_count = reading_count + 1",
         .arguments = {meter, kPeriodCount - 1, energy_wh},
         .leaf_rounds = 2});
    write.read_back = {
        .sql =
            "SELECT r.energy_wh, t.reading_count > ? FROM readings r JOIN period_totals t "
            "USING (meter_id) WHERE meter_id = ? AND r.read_at = ? AND t.period = ?",
        .arguments = {kHoursPerPeriod / GetIntervalHours(meter), meter, GetInsertionTime(write_id),
                      kPeriodCount - 1},
        .expected_rows = {{energy_wh, 1}}};
    return write;
  }

  Operation BuildPointUpdate(uint64_t key, uint64_t write_id) const override {
    return meters_.BuildPointUpdate(key, write_id, 1);
  }

  uint64_t seed_;
  Table buildings_;
  Table customers_;
  Table meters_;
  Table readings_;
  Table period_totals_;
  Table events_;
  Permutation meter_customers_;
  Permutation serial_numbers_;
  ScatteredRelation meter_events_;
};

}  // namespace

std::unique_ptr<Dataset> CreateMeteringDataset(uint64_t seed, int64_t scale) {
  return std::make_unique<MeteringDataset>(seed, scale);
}

}  // namespace wakedb::bench
