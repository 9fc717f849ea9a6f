#pragma once

#include "storage/snapshot.h"

namespace wakedb {

// A view of an untrusted trunk page of SQLite's freelist. The page numbers are not validated.
class FreeListTrunk {
 public:
  explicit FreeListTrunk(std::string_view image) : image_(image) {}

  // 0 in the last one.
  PageNumber GetNextTrunk() const;
  std::vector<PageNumber> ListLeaves() const;
  size_t GetUsedBytes() const;

 private:
  std::string_view image_;
};

// Returns 0 if the freelist is empty.
PageNumber ReadFirstTrunkPage(std::string_view first_page);

// Returns the free pages that SQLite will allocate next: the second trunk page, and the leaves of
// the first. Returns nothing unless the first is cached. The numbers are not validated.
std::vector<PageNumber> ListNextFreePages(const Snapshot& snapshot);

}  // namespace wakedb
