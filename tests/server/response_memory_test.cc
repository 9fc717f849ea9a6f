#include "server/hrana/response_memory.h"

#include <gtest/gtest.h>

#include "runtime/simulation/simulation.h"
#include "server/hrana/result_encoder.h"
#include "sql/result_writer.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

TEST(ResponseMemory, EstimateBoundsTheJsonOfEachValue) {
  const std::string control(100, '\x01');
  const std::string quotes(100, '"');
  const std::string invalid(100, '\xff');
  for (const ValueView& value : std::vector<ValueView>{{},
                                                       int64_t{0},
                                                       INT64_MIN,
                                                       -2.2250738585072014e-308,
                                                       control,
                                                       quotes,
                                                       invalid,
                                                       BlobView{invalid}}) {
    std::string events;
    ResultWriter(events).VisitRow(std::vector(100, value));
    std::string json;
    ASSERT_OK(CursorEncoder(json).EncodeEvents(events));
    EXPECT_GE(EstimateJsonBytes(events), json.size()) << json.substr(0, 80);
    EXPECT_LE(EstimateJsonBytes(events), json.size() * 5 / 4) << json.substr(0, 80);
  }
}

TEST(ResponseMemory, RefusalAfterWriteHasUnknownOutcome) {
  RunSimulation(1, [](Simulation&) {
    GetRuntime().GetMemoryBudget().SetLimit(256 * kMiB);
    GetRuntime().GetMemoryBudget().SetResidentBytes(250 * kMiB);
    const Program read{{{.sql = "SELECT * FROM t"}}};
    const Program write{{{.sql = "DELETE FROM t RETURNING *"}}};
    MemoryReservation reservation(kExemptResponseBytes);
    EXPECT_ERROR(ReserveResponseMemory(reservation, kMiB, read), ErrorCode::kOverloaded, "memory");
    EXPECT_ERROR(ReserveResponseMemory(reservation, kGiB, read), ErrorCode::kLimitExceeded,
                 "cursor");
    EXPECT_OK(ReserveResponseMemory(reservation, kMiB, write));
    EXPECT_ERROR(ReserveResponseMemory(reservation, 2 * kMiB, write), ErrorCode::kOutcomeUnknown,
                 "dropped");
  });
}

}  // namespace
}  // namespace wakedb
