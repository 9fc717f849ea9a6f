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
    uint64_t end_offset = 0;
    for (const auto& [offset, bytes] : writes)
      end_offset = std::max(end_offset, offset + bytes.size());
    RETURN_IF_ERROR(charge_.GrowTo(end_offset));
    return file_->WriteBatch(writes);
  }

 private:
  const ResourceCharge descriptor_charge_;
  const std::unique_ptr<TemporaryFile> file_;
  ResourceCharge charge_{Resource::kTemporaryDisk};
};

}  // namespace

Result<std::unique_ptr<TemporaryFile>> Disk::CreateChargedFile() {
  ResourceCharge descriptor_charge(Resource::kTemporaryFiles);
  RETURN_IF_ERROR(descriptor_charge.GrowTo(1));
  ASSIGN_OR_RETURN(auto file, CreateTemporaryFile());
  return std::make_unique<ChargedFile>(std::move(descriptor_charge), std::move(file));
}

}  // namespace wakedb
