#pragma once

#include "base/serialization.h"
#include "sql/input_source.h"

namespace wakedb {

struct RowidChoice {
  int64_t rowid = 0;
  // Every rowid from this one up to `rowid` was allocated too, so none of them is a client's value.
  int64_t run_start = rowid;
  // Names the reservation that keeps other transactions from allocating it, or is zero.
  uint64_t reservation_id = 0;
};

// `count` consecutive rowids of one table, from `first.rowid` on.
struct RowidBlock {
  uint32_t root_page = 0;
  RowidChoice first;
  uint32_t count = 0;

  WAKEDB_FIELDS(root_page, first.rowid, first.run_start, first.reservation_id, count)
};

struct ReservedBlock : RowidBlock {
  // Whether a confirmed commit has a rowid of its run. Otherwise the run may stem from an explicit
  // rowid of an open transaction, which no other transaction may learn.
  bool is_public = false;

  WAKEDB_FIELDS(root_page, first.rowid, first.run_start, first.reservation_id, count, is_public)
};

// Allocates the rowids of one transaction.
class RowidSource {
 public:
  virtual ~RowidSource() = default;

  // See InputSource::Scope.
  virtual bool ChoosesAllRowids() const { return true; }
  virtual RowidChoice AllocateRowid(const RowidRequest& request) = 0;
  // For a row to which an earlier execution of the transaction has given `recorded`.
  virtual int64_t RepeatRowid(const RowidRequest& /*request*/, const RowidChoice& recorded) {
    return recorded.rowid;
  }
  virtual void RecordExplicitRowid(uint32_t /*root_page*/, int64_t /*rowid*/) {}
  // From its commit on, a root page may identify another table, or one with another history.
  virtual void RecordRootPageChange() {}
  // Keeps a reservation that another source has made for the transaction, until that ends.
  virtual void RetainReservation(uint64_t /*reservation_id*/) {}
  // Whether it has returned a rowid that only the primary could have reserved.
  virtual bool NeedsPrimary() const { return false; }
};

}  // namespace wakedb
