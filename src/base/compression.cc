#include "base/compression.h"

#include <zstd.h>

#include <memory>

namespace wakedb {
namespace {

ZSTD_CCtx* GetCompressionContext() {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  return context.get();
}

ZSTD_DCtx* GetDecompressionContext() {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  return context.get();
}

// Compresses at level 1 with the parameters that have been set, and resets them.
std::string CompressWithParameters(ZSTD_CCtx* context, std::string_view bytes) {
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, 1);
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size =
      ZSTD_compress2(context, frame.data(), frame.size(), bytes.data(), bytes.size());
  WAKEDB_CHECK(!ZSTD_isError(size));
  ZSTD_CCtx_reset(context, ZSTD_reset_session_and_parameters);
  frame.resize(size);
  return frame;
}

}  // namespace

std::string CompressBytes(std::string_view bytes, int level) {
  const size_t capacity = ZSTD_compressBound(bytes.size());
  std::string frame;
  frame.resize_and_overwrite(capacity, [&](char* output, size_t) {
    const size_t size = ZSTD_compressCCtx(GetCompressionContext(), output, capacity, bytes.data(),
                                          bytes.size(), level);
    WAKEDB_CHECK(!ZSTD_isError(size));
    return size;
  });
  return frame;
}

std::string CompressWithoutMatches(std::string_view bytes) {
  ZSTD_CCtx* const context = GetCompressionContext();
  ZSTD_CCtx_setParameter(context, ZSTD_c_minMatch, 7);
  ZSTD_CCtx_setParameter(context, ZSTD_c_hashLog, 6);
  return CompressWithParameters(context, bytes);
}

std::string CompressWithPrefix(std::string_view bytes, std::string_view prefix) {
  ZSTD_CCtx* const context = GetCompressionContext();
  ZSTD_CCtx_refPrefix(context, prefix.data(), prefix.size());
  return CompressWithParameters(context, bytes);
}

bool DecompressExactly(std::string_view frame, std::span<char> output) {
  return ZSTD_decompressDCtx(GetDecompressionContext(), output.data(), output.size(), frame.data(),
                             frame.size()) == output.size();
}

Result<std::string> DecompressBytes(std::string_view frame, size_t max_size,
                                    std::string_view prefix) {
  ZSTD_DCtx* const context = GetDecompressionContext();
  const uint64_t declared_size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (declared_size >= ZSTD_CONTENTSIZE_ERROR || declared_size > max_size) {
    return MakeError(ErrorCode::kCorrupt, "zstd frame is invalid or exceeds {} bytes", max_size);
  }
  size_t size = 0;
  std::string bytes;
  bytes.resize_and_overwrite(declared_size, [&](char* output, size_t) {
    if (!prefix.empty()) ZSTD_DCtx_refPrefix(context, prefix.data(), prefix.size());
    size = ZSTD_decompressDCtx(context, output, declared_size, frame.data(), frame.size());
    return ZSTD_isError(size) ? 0 : size;
  });
  if (ZSTD_isError(size)) {
    return MakeError(ErrorCode::kCorrupt, "zstd frame is invalid: {}", ZSTD_getErrorName(size));
  }
  return bytes;
}

}  // namespace wakedb
