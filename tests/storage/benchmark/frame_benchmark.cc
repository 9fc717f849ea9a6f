// Compares units of compression on a sample of a SQLite file with 4 KiB pages, for
// journal/layer-layout.md. Usage: frame_benchmark FILE...

#include <fmt/format.h>
#include <zdict.h>
#include <zstd.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <memory>
#include <span>
#include <vector>

namespace {

constexpr size_t kPageSize = 4096;
constexpr size_t kExtentBytes = 16 * kPageSize;
constexpr size_t kExtentCount = 256;
constexpr size_t kDictionaryBytes = 32768;

// Returns evenly spaced extents. Different values of `extent_offset` give disjoint samples.
std::string ReadSample(const std::filesystem::path& path, size_t extent_offset) {
  const size_t stride = std::filesystem::file_size(path) / kExtentBytes / kExtentCount;
  std::string sample(kExtentCount * kExtentBytes, '\0');
  std::ifstream file(path);
  for (size_t i = 0; i < kExtentCount; ++i) {
    file.seekg(static_cast<std::streamoff>((i * stride + extent_offset) * kExtentBytes));
    file.read(&sample[i * kExtentBytes], kExtentBytes);
  }
  return sample;
}

std::string TrainDictionary(std::string_view sample) {
  std::string dictionary(kDictionaryBytes, '\0');
  const std::vector<size_t> sizes(sample.size() / kPageSize, kPageSize);
  dictionary.resize(ZDICT_trainFromBuffer(dictionary.data(), dictionary.size(), sample.data(),
                                          sizes.data(), sizes.size()));
  return dictionary;
}

// Prints the compression ratio and the microseconds of CPU time to decode one frame.
void MeasureFrames(std::string_view sample, size_t frame_bytes, std::string_view dictionary) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> encoder(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> decoder(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  ZSTD_CCtx_setParameter(encoder.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_loadDictionary(encoder.get(), dictionary.data(), dictionary.size());
  ZSTD_DCtx_loadDictionary(decoder.get(), dictionary.data(), dictionary.size());
  std::string buffer(ZSTD_compressBound(frame_bytes), '\0');
  std::vector<std::string> frames;
  double compressed_bytes = 0;
  for (size_t offset = 0; offset < sample.size(); offset += frame_bytes) {
    const size_t size =
        ZSTD_compress2(encoder.get(), buffer.data(), buffer.size(), &sample[offset], frame_bytes);
    compressed_bytes += frames.emplace_back(buffer, 0, size).size();
  }
  const std::clock_t start_time = std::clock();
  for (const std::string& frame : frames) {
    ZSTD_decompressDCtx(decoder.get(), buffer.data(), frame_bytes, frame.data(), frame.size());
  }
  fmt::print(" {:.2f} / {:.1f} |", sample.size() / compressed_bytes,
             1e6 * (std::clock() - start_time) / CLOCKS_PER_SEC / frames.size());
}

}  // namespace

int main(int argument_count, char** arguments) {
  fmt::print("| File | 64 KiB | 16 KiB | Page | Page with a dictionary |\n");
  for (const std::filesystem::path path : std::span(arguments + 1, argument_count - 1)) {
    const std::string sample = ReadSample(path, 0);
    fmt::print("| {} |", path.stem().string());
    for (const size_t page_count : {16, 4, 1}) MeasureFrames(sample, page_count * kPageSize, "");
    MeasureFrames(sample, kPageSize, TrainDictionary(ReadSample(path, 1)));
    fmt::print("\n");
  }
}
