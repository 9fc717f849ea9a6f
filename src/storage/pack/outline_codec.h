#pragma once

// Stores page outlines in groups of adjacent page numbers. A group is large enough for
// entropy coding to pay, and small enough to be decoded for one outline. See
// docs/formats/storage.md.

#include <map>

#include "storage/page_outline.h"

namespace wakedb {

class OutlineEncoder {
 public:
  // Each page is added once.
  void AddOutline(PageNumber page_number, const PageOutline& outline);
  size_t GetMemoryBytes() const { return memory_bytes_; }
  // Returns the groups by their first page.
  std::map<PageNumber, std::string> EncodeGroups() const;

 private:
  // Serialized, which takes a fifth of the memory.
  std::map<PageNumber, std::string> outlines_;
  size_t memory_bytes_ = 0;
};

// Returns nothing if `group` is malformed or has no outline of the page.
std::optional<PageOutline> DecodeOutline(std::string_view group, PageNumber page_number);

}  // namespace wakedb
