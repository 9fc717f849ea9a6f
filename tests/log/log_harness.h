#pragma once

#include <spdlog/spdlog.h>

#include <deque>

#include "log/stream_objects.h"
#include "log/stream_recovery.h"
#include "log/stream_writer.h"
#include "runtime/simulation/simulation.h"
#include "runtime/sync.h"
#include "store/memory_store.h"
#include "tests/support/assertions.h"

namespace wakedb {

inline constexpr Epoch kEpoch = 7;

inline TimePoint MakeDeadline() { return GetTime() + 120s; }

inline RecordRef MakeRecord(DatabaseId id, Lsn lsn, size_t padding_bytes = 0) {
  return std::make_shared<const LogRecord>(
      LogRecord{.database_id = id,
                .epoch = kEpoch,
                .commit = {.lsn = lsn},
                .payload = fmt::format("{}:{}", id.low, lsn) + std::string(padding_bytes, 'x')});
}

// Checks that `records` continue `after_lsn` with the output of MakeRecord(). Returns the last LSN.
inline Lsn VerifyRecords(const Result<std::vector<RecordRef>>& records, DatabaseId id,
                         Lsn after_lsn) {
  EXPECT_OK(records);
  for (const RecordRef& record : records.value_or(std::vector<RecordRef>{})) {
    EXPECT_EQ(*record, *MakeRecord(id, ++after_lsn));
  }
  return after_lsn;
}

struct LoggedDatabase {
  Status AppendRecord() {
    RETURN_IF_ERROR(appender->AppendRecord(MakeRecord(id, appended_lsn + 1)));
    ++appended_lsn;
    return {};
  }

  // Puts each of `count` records into a slot of its own, while the window is open.
  void AppendSlots(size_t count) {
    for (; count > 0; --count) {
      EXPECT_OK(AppendRecord());
      SleepFor(20ms);
    }
  }

  void FlushRecords() {
    snapshot_lsn = confirmed_lsn;
    appender->ReleaseRecords(snapshot_lsn);
  }

  Result<std::vector<RecordRef>> CollectRecords(const ClosedStream& stream) const {
    return stream.CollectCommittedRecords(id, kEpoch, start_slot, snapshot_lsn, MakeDeadline());
  }

  Lsn RecoverLsn(const ClosedStream& stream) const {
    return VerifyRecords(CollectRecords(stream), id, snapshot_lsn);
  }

  DatabaseId id;
  SlotNumber start_slot = 0;
  std::shared_ptr<LogAppender> appender;
  Lsn appended_lsn = 0;
  Lsn confirmed_lsn = 0;
  Lsn snapshot_lsn = 0;
};

// A stream on a store that neither retries nor hedges, so that the log sees every fault.
struct LogHarness {
  explicit LogHarness(const StreamOptions& options)
      : store(CreateMemoryStore()),
        writer(CreateStream(*store, options, MakeDeadline()).value()),
        objects(*store, writer->GetId()) {}

  LoggedDatabase& AddDatabase(bool hedges_first_record = false) {
    return AddDatabase(*writer, databases, hedges_first_record);
  }

  static LoggedDatabase& AddDatabase(StreamWriter& writer, std::deque<LoggedDatabase>& databases,
                                     bool hedges_first_record = false) {
    LoggedDatabase& database = databases.emplace_back();
    database.id = {1, databases.size()};
    database.start_slot = writer.GetNextUnattemptedSlot();
    database.appender = writer.CreateAppender(
        [&database](Lsn lsn) {
          EXPECT_GT(lsn, database.confirmed_lsn);
          database.confirmed_lsn = lsn;
        },
        hedges_first_record);
    return database;
  }

  std::string GetKey(SlotNumber slot) const { return MakeSlotKey(writer->GetId(), slot); }
  SlotKind ReadSlotKind(SlotNumber slot) const {
    return objects.ReadSlot(slot, {MakeDeadline()}).value().kind;
  }
  SlotNumber ReadTrimSlot() const {
    return objects.ReadTrimMark({MakeDeadline()}).value().first_retained_slot;
  }
  void OverwriteSlot(SlotNumber slot, std::string bytes) const {
    EXPECT_OK(store->PutObject(GetKey(slot), ShareBytes(std::move(bytes)), {}, {MakeDeadline()}));
  }
  void WriteSeal(SlotNumber slot) const { OverwriteSlot(slot, EncodeSeal(writer->GetId(), slot)); }
  void DeleteSlots(const std::vector<SlotNumber>& slots) const {
    EXPECT_OK(objects.DeleteSlots(slots, MakeDeadline()));
  }
  std::shared_ptr<const ClosedStream> TakeOverStream() const {
    return SealStream(*store, writer->GetId(), MakeDeadline()).value();
  }

  // Delays the requests that match `predicate` until the returned future is set.
  std::shared_ptr<Future<bool>> BlockRequests(
      const std::function<bool(const InterceptedRequest&)>& predicate) const {
    auto unblocked = std::make_shared<Future<bool>>();
    store->SetInterceptor([=](const InterceptedRequest& request, RequestBehavior&) {
      if (predicate(request)) unblocked->WaitForValue();
    });
    return unblocked;
  }

  std::shared_ptr<Future<bool>> BlockWriterSlot(SlotNumber slot) const {
    return BlockRequests([key = GetKey(slot)](const InterceptedRequest& request) {
      return request.key == key && request.bytes && request.priority == StorePriority::kCommit;
    });
  }

  // Blocks the slot requests of takers and followers.
  std::shared_ptr<Future<bool>> BlockReaders() const {
    return BlockRequests([](const InterceptedRequest& request) {
      return request.priority == StorePriority::kQuery && request.key.contains("log/");
    });
  }

  std::shared_ptr<MemoryStore> store;
  std::shared_ptr<StreamWriter> writer;
  StreamObjects objects;
  std::deque<LoggedDatabase> databases;
};

inline void RunLogTest(const std::function<void(LogHarness&)>& test,
                       StreamOptions options = {.window = 4}) {
  // Small windows test the readers at the edge of A1.
  options.reserves_probe_slot = options.window == StreamOptions().window;
  spdlog::set_level(spdlog::level::err);
  RunSimulation(1, [&](Simulation&) {
    LogHarness harness(options);
    test(harness);
  });
}

}  // namespace wakedb
