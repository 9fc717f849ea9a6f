#include "database/transaction/rowid_allocator.h"

#include <set>

#include "runtime/simulation/simulation.h"
#include "tests/support/assertions.h"

namespace wakedb {
namespace {

constexpr uint32_t kRootPage = 2;

// A transaction on one table with AUTOINCREMENT, whose sequence it sees as `sequence`.
struct ModelTransaction {
  ModelTransaction(RowidAllocator& allocator, Lsn lsn, int64_t initial_sequence, bool reserves)
      : rowids(allocator, lsn, reserves), sequence(initial_sequence) {}

  RowidRequest MakeRequest() const { return {kRootPage, sequence + 1, /*is_autoincrement=*/true}; }

  RowidAllocator::Transaction rowids;
  int64_t sequence;
  std::vector<RowidChoice> choices;
};

TEST(RowidAllocator, EveryReservedRowidCommitsAndNoneIsUsedTwice) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    RunSimulation(seed, [](Simulation&) {
      RowidAllocator allocator(/*initial_lsn=*/0);
      // By LSN.
      std::vector<int64_t> sequences = {0};
      std::set<int64_t> committed_rowids;
      std::array<std::optional<ModelTransaction>, 4> open_transactions;
      for (int step = 0; step < 500; ++step) {
        auto& open = open_transactions[GenerateRandom() % open_transactions.size()];
        const Lsn head_lsn = sequences.size() - 1;
        const Lsn lsn = head_lsn - std::min<uint64_t>(head_lsn, GenerateRandom() % 3);
        if (!open) open.emplace(allocator, lsn, sequences[lsn], /*reserves=*/true);
        const uint64_t action = GenerateRandom() % 8;
        if (action < 4) {
          open->sequence =
              open->choices.emplace_back(open->rowids.AllocateRowid(open->MakeRequest())).rowid;
          continue;
        }
        ModelTransaction writer(allocator, head_lsn, sequences.back(), /*reserves=*/false);
        std::vector<int64_t> rowids;
        if (action < 6) {
          for (const RowidChoice& choice : open->choices) {
            ASSERT_EQ(writer.rowids.AdoptRowid(writer.MakeRequest(), choice), choice.rowid);
            writer.sequence = std::max(writer.sequence, rowids.emplace_back(choice.rowid));
          }
        } else {
          writer.sequence =
              rowids.emplace_back(writer.rowids.AllocateRowid(writer.MakeRequest()).rowid);
        }
        if (action < 7) open.reset();
        if (GenerateRandom() % 4 == 0) continue;
        for (const int64_t rowid : rowids) ASSERT_TRUE(committed_rowids.insert(rowid).second);
        writer.rowids.RecordCommit();
        sequences.push_back(writer.sequence);
      }
    });
  }
}

TEST(RowidAllocator, LowerRowidNeedsItsReservationWithAutoincrement) {
  RunSimulation(1, [](Simulation&) {
    RowidAllocator allocator(/*initial_lsn=*/0);
    RowidAllocator::Transaction writer(allocator, /*base_lsn=*/0, /*reserves=*/false);
    const RowidChoice expired{.rowid = 5, .reservation_id = 1};
    EXPECT_EQ(writer.AdoptRowid({kRootPage, 10, /*is_autoincrement=*/true}, expired), 10);
    EXPECT_EQ(writer.AdoptRowid({kRootPage, 11, /*is_autoincrement=*/false}, expired), 5);
  });
}

TEST(RowidAllocator, NoExplicitRowidIsAdoptedAfterItsEntryWasMerged) {
  RunSimulation(1, [](Simulation&) {
    RowidAllocator allocator(/*initial_lsn=*/0);
    ModelTransaction holder(allocator, /*lsn=*/0, /*initial_sequence=*/4, /*reserves=*/true);
    const RowidChoice choice = holder.rowids.AllocateRowid(holder.MakeRequest());
    for (Lsn lsn = 0; lsn < 1000; ++lsn) {
      ModelTransaction writer(allocator, lsn, /*initial_sequence=*/9, /*reserves=*/false);
      if (lsn == 0) {
        EXPECT_EQ(writer.rowids.AdoptRowid(writer.MakeRequest(), choice), choice.rowid);
      }
      writer.rowids.RecordExplicitRowid(kRootPage, lsn == 0 ? choice.rowid : 1);
      ASSERT_NE(writer.rowids.AdoptRowid(writer.MakeRequest(), choice), choice.rowid);
      writer.rowids.PrepareCommit();
    }
  });
}

TEST(RowidAllocator, ReservationOutlastsItsForgottenRun) {
  RunSimulation(1, [](Simulation&) {
    RowidAllocator allocator(/*initial_lsn=*/0);
    ModelTransaction holder(allocator, /*lsn=*/0, /*initial_sequence=*/0, /*reserves=*/true);
    for (; holder.sequence < 1000; holder.sequence += 10)
      holder.rowids.AllocateRowid(holder.MakeRequest());
    ModelTransaction writer(allocator, /*lsn=*/0, /*initial_sequence=*/0, /*reserves=*/false);
    EXPECT_EQ(writer.rowids.AllocateRowid(writer.MakeRequest()).rowid, 2);
  });
}

TEST(RowidAllocator, BlockBindsOtherWritersUntilItExpires) {
  RunSimulation(1, [](Simulation&) {
    RowidAllocator allocator(/*initial_lsn=*/7);
    const auto allocate_rowid = [&](int64_t default_rowid) {
      RowidAllocator::Transaction writer(allocator, /*base_lsn=*/7, /*reserves=*/false);
      return writer.AllocateRowid({kRootPage, default_rowid}).rowid;
    };
    EXPECT_EQ(allocator.ReserveBlock(kRootPage, 10, 5, /*lsn=*/6).count, 0);
    EXPECT_EQ(allocator.ReserveBlock(kRootPage, 10, 5, /*lsn=*/7).first.rowid, 10);
    EXPECT_EQ(allocator.ReserveBlock(kRootPage, 8, 5, /*lsn=*/7).count, 2);
    EXPECT_EQ(allocate_rowid(8), 15);
    SleepFor(1min);
    allocator.ExpireBlocks();
    EXPECT_EQ(allocate_rowid(8), 8);
  });
}

}  // namespace
}  // namespace wakedb
