// The entry points of libFuzzer. The environment variable FUZZ_TARGET selects the target.

#include "base/result.h"
#include "tests/fuzz/mutator.h"
#include "tests/fuzz/targets.h"

namespace {

const wakedb::FuzzTarget* target = nullptr;
std::map<std::string, std::vector<std::string>> seed_inputs;

}  // namespace

extern "C" size_t LLVMFuzzerMutate(char* data, size_t size, size_t max_size);

extern "C" int LLVMFuzzerInitialize(int*, char***) {
  const char* const name = std::getenv("FUZZ_TARGET");
  WAKEDB_CHECK(name && wakedb::GetFuzzTargets().contains(name) && "FUZZ_TARGET names no target");
  target = &wakedb::GetFuzzTargets().at(name);
  seed_inputs = wakedb::RecordSeedInputs(*target);
  return 0;
}

extern "C" size_t LLVMFuzzerCustomMutator(char* data, size_t size, size_t max_size, unsigned seed) {
  using wakedb::kPayloadIndexSize;
  std::mt19937_64 random(seed);
  if (size > kPayloadIndexSize && random() % 2 == 0) {
    return kPayloadIndexSize + LLVMFuzzerMutate(data + kPayloadIndexSize, size - kPayloadIndexSize,
                                                max_size - kPayloadIndexSize);
  }
  std::string input(data, size);
  // Unchanged seed inputs all have the same coverage, so libFuzzer would keep only one in a corpus.
  if (size <= kPayloadIndexSize || random() % 2 == 0) {
    const auto& inputs = std::next(seed_inputs.begin(), random() % seed_inputs.size())->second;
    input = inputs[random() % inputs.size()];
  }
  wakedb::MutateInput(input, random);
  return input.copy(data, max_size);
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  wakedb::RunInput(*target, {data, size});
  return 0;
}
