// Objects with a valid checksum and an invalid field.

#include <gtest/gtest.h>

#include "database/collection/collection_context.h"
#include "log/stream_objects.h"
#include "runtime/simulation/simulation.h"
#include "storage/layer_key.h"
#include "storage/manifest.h"
#include "storage/restore_history.h"
#include "store/memory_store.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

TEST(InvalidObject, ManifestWithInvalidPageSizeIsCorrupt) {
  for (const uint32_t page_size : {0, 256, 1000, 131072}) {
    const std::string bytes = EncodeObject(Manifest{.snapshot = {.page_size = page_size}});
    EXPECT_ERROR(DecodeObject<Manifest>(bytes, "manifest key"), ErrorCode::kCorrupt,
                 "manifest key");
  }
}

TEST(InvalidObject, TrimMarkWithInvalidWindowOrLeaseIsCorrupt) {
  RunSimulation(1, [](Simulation&) {
    const auto store = CreateMemoryStore();
    for (const TrimMark& mark : {TrimMark{{1, 1}, 0, 1U << 31, 1s}, TrimMark{{1, 2}, 0, 4, -1s},
                                 TrimMark{{1, 3}, 0, 4, Duration::max()}}) {
      const StreamObjects objects(*store, mark.stream_id);
      ASSERT_OK(objects.CreateTrimMark(mark, {GetTime() + 1min}));
      EXPECT_ERROR(objects.ReadTrimMark({GetTime() + 1min}), ErrorCode::kCorrupt,
                   MakeTrimMarkKey(mark.stream_id));
    }
  });
}

TEST(InvalidObject, HistoryEntryThatLinksToItselfIsCorrupt) {
  RunSimulation(1, [](Simulation&) {
    const auto store = CreateMemoryStore();
    const StoreContext context{GetTime() + 1min};
    HistoryCursor cursor;
    cursor.snapshot.lineage.history.push_back({.base_size_bytes = kMiB});
    const std::string key = MakeLayerKey({});
    EncodedHistoryEntry entry = EncodeHistoryEntry(cursor.snapshot, {});
    entry.bytes.resize(entry.link.base_size_bytes);
    ASSERT_OK(store->PutObject(key, ShareBytes(entry.bytes), {}, context));
    EXPECT_ERROR(SeekHistory(
                     *store, [](Lsn, WallTime) { return true; }, 0, context, cursor),
                 ErrorCode::kCorrupt, "does not precede");
  });
}

TEST(InvalidObject, ExtremeStoredTimesDoNotOverflow) {
  RunSimulation(1, [](Simulation&) {
    const auto store = CreateMemoryStore();
    const CollectionOptions options;
    const CollectionContext context{options, *store, {}, GetWallTime()};
    EXPECT_TRUE(context.HasElapsed(WallTime::min(), 1h));
    EXPECT_FALSE(context.HasElapsed(context.now + std::chrono::years(600), 1h));
  });
}

}  // namespace
}  // namespace wakedb
