#include "storage/page_restore.h"

#include <boost/endian/conversion.hpp>
#include <set>

#include "storage/database_file.h"
#include "storage/history_snapshot.h"
#include "storage/page_stream.h"

namespace wakedb {
namespace {

// Returns the pages of the log tail of `snapshot`, and of its layers that `other` does not list.
Result<PageSet> ListUnsharedPages(const HistorySnapshot& snapshot, const HistorySnapshot& other,
                                  ReadContext& context) {
  std::set<LayerId> other_ids;
  for (const LayerInfo& layer : other.GetGeneration().GetBase().layers) other_ids.insert(layer.id);
  const Generation& generation = snapshot.GetGeneration();
  PageSet pages = snapshot.GetHistory()->ListChangedPages(generation, snapshot.GetCommit().lsn);
  ASSIGN_OR_RETURN(const std::vector<PageSet> page_sets,
                   generation.GetLayers().ReadPageSets(context));
  for (size_t index = 0; index < page_sets.size(); ++index) {
    if (!other_ids.contains(generation.GetBase().layers[index].id)) pages |= page_sets[index];
  }
  return pages;
}

Result<std::string> ReadFirstPage(const Snapshot& snapshot, ReadContext& context) {
  if (snapshot.GetCommit().page_count == 0) return MakeEmptyDatabaseFile(snapshot.GetPageSize());
  ASSIGN_OR_RETURN(const PageRef page, snapshot.ReadPage(1, context));
  return std::string(page.get(), snapshot.GetPageSize());
}

// A connection keeps its parsed schema while the cookie is unchanged. With the target's cookie,
// later schema changes would reuse values that connections have seen with other schemas.
Status RestoreFirstPage(const Snapshot& target, WriteSet& write_set, ReadContext& context) {
  ASSIGN_OR_RETURN(std::string current_page, ReadFirstPage(*write_set.GetBase(), context));
  ASSIGN_OR_RETURN(std::string page, ReadFirstPage(target, context));
  const auto locate_cookie = [](std::string& image) {
    return reinterpret_cast<unsigned char*>(&image[kSchemaCookieOffset]);
  };
  boost::endian::store_big_u32(locate_cookie(page),
                               boost::endian::load_big_u32(locate_cookie(current_page)) + 1);
  return write_set.WritePage(1, page);
}

}  // namespace

Status RestorePages(const Snapshot& target, WriteSet& write_set, ReadContext& context,
                    const std::function<Status()>& check_progress) {
  const auto& source = static_cast<const HistorySnapshot&>(target);
  const auto& current = static_cast<const HistorySnapshot&>(*write_set.GetBase());
  const uint32_t page_size = target.GetPageSize();
  const PageNumber page_count = target.GetCommit().page_count;
  const PageNumber current_page_count = current.GetCommit().page_count;
  ASSIGN_OR_RETURN(PageSet candidates, ListUnsharedPages(source, current, context));
  ASSIGN_OR_RETURN(const PageSet newer_pages, ListUnsharedPages(current, source, context));
  candidates |= newer_pages;
  candidates |= MakePageRange(uint64_t{current_page_count} + 1, page_count);
  candidates &= MakePageRange(2, page_count);

  // Returns null for a page that needs no write.
  const auto read_differences =
      [&](std::span<const PageNumber> page_numbers) -> Result<std::vector<PageRef>> {
    const std::span existing_pages(page_numbers.begin(),
                                   std::ranges::upper_bound(page_numbers, current_page_count));
    ASSIGN_OR_RETURN(std::vector<PageRef> images,
                     source.ReadPages(page_numbers, CachePolicy::kBypass, context));
    ASSIGN_OR_RETURN(const std::vector<PageRef> current_images,
                     current.ReadPages(existing_pages, CachePolicy::kBypass, context));
    for (size_t index = 0; index < current_images.size(); ++index) {
      if (std::memcmp(images[index].get(), current_images[index].get(), page_size) == 0)
        images[index] = nullptr;
    }
    return images;
  };
  const auto write_batch = [&](const PageBatch& batch) -> Status {
    for (size_t index = 0; index < batch.images.size(); ++index) {
      if (const PageRef& image = batch.images[index])
        RETURN_IF_ERROR(write_set.WritePage(batch.page_numbers[index], {image.get(), page_size}));
    }
    return check_progress();
  };
  write_set.TruncatePages(std::min(page_count, current_page_count));
  RETURN_IF_ERROR(RestoreFirstPage(target, write_set, context));
  return StreamPages({&candidates, 1}, page_size, read_differences, write_batch);
}

}  // namespace wakedb
