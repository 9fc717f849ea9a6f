#pragma once

#include "sql/input_source.h"

namespace wakedb {

struct RowidChoice {
  int64_t rowid = 0;
  // Every rowid from this one up to `rowid` was allocated too, so none of them is a client's value.
  int64_t run_start = rowid;
  // Names the reservation that keeps other transactions from allocating it, or is zero.
  uint64_t reservation_id = 0;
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
