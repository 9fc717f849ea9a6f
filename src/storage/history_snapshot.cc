#include "storage/history_snapshot.h"

#include "storage/pack/wake_packs.h"

namespace wakedb {
namespace {

// A repeated scan may take longer than a reloadable page stays in the cache.
constexpr uint64_t kMaxReloadableReadCount = 1024;

}  // namespace

std::optional<PageOutline> HistorySnapshot::FindPageOutline(PageNumber page_number) const {
  WakePacks* const packs = generation_->GetLayers().GetPacks();
  return packs ? packs->FindOutline(page_number, page_size_) : std::nullopt;
}

bool HistorySnapshot::SubscribeToWakePacks(const std::function<void()>& handle_arrival) const {
  WakePacks* const packs = generation_->GetLayers().GetPacks();
  return packs && packs->SubscribeToTreePack(handle_arrival);
}

Status HistorySnapshot::ValidatePageNumber(PageNumber page_number) const {
  if (HasPage(page_number)) return {};
  return MakeError(ErrorCode::kInvalidArgument, "page {} is outside a database of {} pages",
                   page_number, commit_.page_count);
}

Result<PageRef> HistorySnapshot::ReadPage(PageNumber page_number, ReadContext& context) const {
  RETURN_IF_ERROR(ValidatePageNumber(page_number));
  if (PageRef image = history_->FindMaterializedPage(page_number, commit_.lsn)) return image;

  const auto generation = history_->SelectGeneration(generation_, commit_.lsn);
  PageReconstruction plan = history_->PlanReconstruction(*generation, page_number, commit_.lsn);
  CacheRetention retention =
      context.will_read_again ? CacheRetention::kUnread : CacheRetention::kNormal;
  if (!plan.start_image) {
    ASSIGN_OR_RETURN(DecodedPage page, generation->GetLayers().ReadPage(page_number, context));
    if (page.is_scanned && plan.deltas.empty()) return std::move(page.image);
    plan.start_image = std::move(page.image);
    if (!context.will_read_again && plan.deltas.empty() &&
        context.page_read_count <= kMaxReloadableReadCount &&
        generation->GetLayers().IsOnLocalDisk()) {
      retention = CacheRetention::kReloadable;
    }
  }
  ASSIGN_OR_RETURN(PageRef image, history_->ReconstructPage(plan));
  history_->MaterializePage(page_number, commit_.lsn, image, retention);
  return image;
}

PageRef HistorySnapshot::FindCachedPage(PageNumber page_number) const {
  if (!HasPage(page_number)) return nullptr;
  if (PageRef image = history_->FindMaterializedPage(page_number, commit_.lsn)) return image;

  const auto generation = history_->SelectGeneration(generation_, commit_.lsn);
  PageReconstruction plan = history_->PlanReconstruction(*generation, page_number, commit_.lsn);
  if (!plan.start_image) plan.start_image = generation->GetLayers().FindCachedPage(page_number);
  return plan.start_image ? history_->ReconstructPage(plan).value_or(nullptr) : nullptr;
}

Result<std::vector<PageRef>> HistorySnapshot::ReadPages(std::span<const PageNumber> page_numbers,
                                                        CachePolicy policy,
                                                        ReadContext& context) const {
  const auto generation = history_->SelectGeneration(generation_, commit_.lsn);
  std::vector<PageReconstruction> plans;
  plans.reserve(page_numbers.size());
  std::vector<PageNumber> missing_pages;
  for (const PageNumber page_number : page_numbers) {
    RETURN_IF_ERROR(ValidatePageNumber(page_number));
    plans.push_back(history_->PlanReconstruction(*generation, page_number, commit_.lsn));
    if (!plans.back().start_image) missing_pages.push_back(page_number);
  }
  ASSIGN_OR_RETURN(std::vector<PageRef> base_images,
                   generation->GetLayers().ReadPages(missing_pages, policy, context));
  auto base_image = base_images.begin();
  std::vector<PageRef> images;
  images.reserve(plans.size());
  for (PageReconstruction& plan : plans) {
    if (!plan.start_image) plan.start_image = std::move(*base_image++);
    ASSIGN_OR_RETURN(images.emplace_back(), history_->ReconstructPage(plan));
  }
  return images;
}

Status HistorySnapshot::FetchPages(std::span<const PageNumber> page_numbers,
                                   ReadContext& context) const {
  RETURN_IF_ERROR(ReadPages(page_numbers, CachePolicy::kFill, context));
  return {};
}

void HistorySnapshot::PrefetchPages(std::span<const PageNumber> page_numbers,
                                    ReadContext& context) const {
  if (page_numbers.empty()) return;
  const auto generation = history_->SelectGeneration(generation_, commit_.lsn);
  std::vector<PageNumber> missing_pages;
  for (const PageNumber page_number : page_numbers) {
    if (HasPage(page_number) &&
        !history_->PlanReconstruction(*generation, page_number, commit_.lsn).start_image) {
      missing_pages.push_back(page_number);
    }
  }
  generation->GetLayers().PrefetchPages(missing_pages, context);
}

}  // namespace wakedb
