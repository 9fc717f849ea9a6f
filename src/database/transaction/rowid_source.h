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
};

}  // namespace wakedb
