#pragma once

#include <memory>

#include "bench/dataset/dataset.h"

namespace wakedb::bench {

std::unique_ptr<Dataset> CreateShopDataset(uint64_t seed, int64_t scale);
std::unique_ptr<Dataset> CreateUuidDataset(uint64_t seed, int64_t scale);
std::unique_ptr<Dataset> CreateWideDataset(uint64_t seed, int64_t scale);
std::unique_ptr<Dataset> CreateDocumentsDataset(uint64_t seed, int64_t scale);
std::unique_ptr<Dataset> CreateChatDataset(uint64_t seed, int64_t scale);
std::unique_ptr<Dataset> CreateHelpdeskDataset(uint64_t seed, int64_t scale);
std::unique_ptr<Dataset> CreateMeteringDataset(uint64_t seed, int64_t scale);

}  // namespace wakedb::bench
