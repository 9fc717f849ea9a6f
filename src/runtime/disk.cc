#include "runtime/disk.h"

#include <algorithm>

#include "runtime/runtime.h"

namespace wakedb {
namespace {

class ChargedFile final : public TemporaryFile {
 public:
  ChargedFile(ResourceCharge descriptor_charge, std::unique_ptr<TemporaryFile> file)
      : descriptor_charge_(std::move(descriptor_charge)), file_(std::move(file)) {}

  Status ReadAt(uint64_t offset, std::span<char> buffer) override {
    return file_->ReadAt(offset, buffer);
  }

  Status WriteBatch(std::span<const FileWrite> writes) override {
    RETURN_IF_ERROR(ChargeNewBlocks(writes));
    return file_->WriteBatch(writes);
  }

 private:
  static constexpr uint64_t kBlockBytes = 4 * kKiB;

  // The holes of a sparse file take no space.
  Status ChargeNewBlocks(std::span<const FileWrite> writes) {
    std::vector<uint64_t> new_blocks;
    for (const auto& [offset, bytes] : writes) {
      const uint64_t end_index = (offset + bytes.size() + kBlockBytes - 1) / kBlockBytes;
      if (end_index > is_block_charged_.size()) is_block_charged_.resize(end_index);
      for (uint64_t index = offset / kBlockBytes; index < end_index; ++index) {
        if (!is_block_charged_[index]) new_blocks.push_back(index);
        is_block_charged_[index] = true;
      }
    }
    Status status = charge_.GrowTo(charge_.GetAmount() + new_blocks.size() * kBlockBytes);
    if (!status) {
      for (const uint64_t index : new_blocks) is_block_charged_[index] = false;
    }
    return status;
  }

  const ResourceCharge descriptor_charge_;
  const std::unique_ptr<TemporaryFile> file_;
  ResourceCharge charge_{Resource::kTemporaryDisk};
  std::vector<bool> is_block_charged_;
};

}  // namespace

Result<std::unique_ptr<TemporaryFile>> Disk::CreateChargedFile() {
  ResourceCharge descriptor_charge(Resource::kTemporaryFiles);
  RETURN_IF_ERROR(descriptor_charge.GrowTo(1));
  ASSIGN_OR_RETURN(auto file, CreateTemporaryFile());
  return std::make_unique<ChargedFile>(std::move(descriptor_charge), std::move(file));
}

}  // namespace wakedb
