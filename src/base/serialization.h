#pragma once

// Binary serialization of structs that list their fields with WAKEDB_FIELDS. Fields are written
// in order, without tags, so a released list never changes.
//
//   unsigned, bool, enum   varint           string     varint length, bytes
//   signed, duration, time zigzag varint    vector     varint count, elements
//   double                 8 bytes          optional   varint 0 or 1, value
//   pair, struct           each field       variant    varint index, value
//
// An enum must declare kMaxValue.
//
// A struct at any depth lists the fields that format level 2 added with WAKEDB_FIELDS_V2. They are
// written in a trailer after the outermost value, in depth-first order. The trailer is omitted if
// all of them have their defaults, which gives the encoding of level 1.

#include <chrono>
#include <limits>
#include <optional>
#include <tuple>
#include <variant>
#include <vector>

#include "base/encoding.h"
#include "base/format_level.h"
#include "base/result.h"

#define WAKEDB_FIELDS(...)                           \
  auto TieFields() { return std::tie(__VA_ARGS__); } \
  auto TieFields() const { return std::tie(__VA_ARGS__); }

#define WAKEDB_FIELDS_V2(...)                          \
  auto TieV2Fields() { return std::tie(__VA_ARGS__); } \
  auto TieV2Fields() const { return std::tie(__VA_ARGS__); }

namespace wakedb {

// Specializations provide Write(std::string&, const T&) and Read(ByteReader&, T&).
template <typename T>
struct Codec;

namespace internal {

template <typename... T>
void WriteV1Fields(std::string& output, const T&... values) {
  (Codec<T>::Write(output, values), ...);
}

template <typename... T>
void ReadV1Fields(ByteReader& reader, T&... values) {
  (Codec<T>::Read(reader, values), ...);
}

// Whether T or a type within it declares WAKEDB_FIELDS_V2.
template <typename T>
constexpr bool kHasV2Fields = false;

template <typename T>
  requires requires(T value) { value.TieFields(); }
constexpr bool kHasV2Fields<T> = requires(T value) { value.TieV2Fields(); } ||
                                 kHasV2Fields<decltype(std::declval<T&>().TieFields())>;

template <template <typename...> typename Container, typename... T>
  requires(!requires(Container<T...> value) { value.TieFields(); })
constexpr bool kHasV2Fields<Container<T...>> =
    std::disjunction_v<std::bool_constant<kHasV2Fields<std::remove_cvref_t<T>>>...>;

// Calls `visit` for each struct within `value` that declares WAKEDB_FIELDS_V2, parents first.
template <typename T, typename Visitor>
void VisitV2Structs(T& value, const Visitor& visit) {
  [[maybe_unused]] const auto descend = [&](auto&... parts) {
    (VisitV2Structs(parts, visit), ...);
  };
  if constexpr (!kHasV2Fields<std::remove_const_t<T>>) {
    return;
  } else if constexpr (requires { value.TieV2Fields(); }) {
    visit(value);
    std::apply(descend, std::tuple_cat(value.TieFields(), value.TieV2Fields()));
  } else if constexpr (requires { value.TieFields(); }) {
    std::apply(descend, value.TieFields());
  } else if constexpr (requires { value.begin(); }) {
    for (auto& element : value) descend(element);
  } else if constexpr (requires { value.has_value(); }) {
    if (value) descend(*value);
  } else if constexpr (requires { value.index(); }) {
    std::visit(descend, value);
  } else {
    descend(value.first, value.second);
  }
}

template <typename T>
std::string EncodeV2Fields(const T& value) {
  std::string output;
  std::apply([&](const auto&... fields) { WriteV1Fields(output, fields...); }, value.TieV2Fields());
  return output;
}

// Appends nothing and returns false if every level 2 field has its default.
template <typename... T>
bool AppendV2Trailer(std::string& output, const T&... values) {
  const size_t v1_size = output.size();
  bool is_needed = false;
  const auto append_fields = [&]<typename Struct>(const Struct& value) {
    static const std::string kDefaultBytes = EncodeV2Fields(Struct{});
    const std::string bytes = EncodeV2Fields(value);
    is_needed |= bytes != kDefaultBytes;
    output += bytes;
  };
  (VisitV2Structs(values, append_fields), ...);
  if (!is_needed) output.resize(v1_size);
  return is_needed;
}

}  // namespace internal

template <typename... T>
void WriteFields(std::string& output, const T&... values) {
  static_assert(!(internal::kHasV2Fields<T> || ...), "use WriteFinalFields or SerializeValue");
  internal::WriteV1Fields(output, values...);
}

template <typename... T>
void ReadFields(ByteReader& reader, T&... values) {
  static_assert(!(internal::kHasV2Fields<T> || ...), "use ReadFinalFields or DeserializeValue");
  internal::ReadV1Fields(reader, values...);
}

// Writes `values` with their trailer. Nothing may follow them in `output`.
template <typename... T>
void WriteFinalFields(std::string& output, const T&... values) {
  internal::WriteV1Fields(output, values...);
  internal::AppendV2Trailer(output, values...);
}

template <typename... T>
void ReadFinalFields(ByteReader& reader, T&... values) {
  internal::ReadV1Fields(reader, values...);
  if (reader.IsAtEnd()) return;
  const auto read_fields = [&](auto& value) {
    std::apply([&](auto&... fields) { internal::ReadV1Fields(reader, fields...); },
               value.TieV2Fields());
  };
  (internal::VisitV2Structs(values, read_fields), ...);
}

// Omits the fields above `level`, which the reader then sees with their defaults.
template <typename T>
std::string SerializeValue(const T& value, FormatLevel level = FormatLevel::kNewest) {
  std::string output;
  internal::WriteV1Fields(output, value);
  if (level >= FormatLevel::kV2) internal::AppendV2Trailer(output, value);
  return output;
}

// Fails with kCorrupt unless `bytes` is exactly one T. `description` names it in the error.
template <typename T>
Result<T> DeserializeValue(std::string_view bytes, std::string_view description) {
  ByteReader reader(bytes);
  T value{};
  ReadFinalFields(reader, value);
  if (reader.HasFailed() || !reader.IsAtEnd()) {
    return MakeError(ErrorCode::kCorrupt, "{} is malformed ({} bytes)", description, bytes.size());
  }
  return value;
}

inline uint64_t ReadBoundedVarint(ByteReader& reader, uint64_t max_value) {
  const uint64_t value = reader.ReadVarint();
  if (value <= max_value) return value;
  reader.MarkFailed();
  return 0;
}

template <std::unsigned_integral T>
struct Codec<T> {
  static void Write(std::string& output, T value) { AppendVarint(output, value); }
  static void Read(ByteReader& reader, T& value) {
    value = static_cast<T>(ReadBoundedVarint(reader, std::numeric_limits<T>::max()));
  }
};

template <std::signed_integral T>
struct Codec<T> {
  static void Write(std::string& output, int64_t value) {
    AppendVarint(output, EncodeZigzag(value));
  }
  static void Read(ByteReader& reader, T& value) {
    const uint64_t zigzag =
        ReadBoundedVarint(reader, std::numeric_limits<std::make_unsigned_t<T>>::max());
    value = static_cast<T>(DecodeZigzag(zigzag));
  }
};

template <typename T>
  requires std::is_enum_v<T>
struct Codec<T> {
  static void Write(std::string& output, T value) {
    AppendVarint(output, std::to_underlying(value));
  }
  static void Read(ByteReader& reader, T& value) {
    value = static_cast<T>(ReadBoundedVarint(reader, std::to_underlying(T::kMaxValue)));
  }
};

template <>
struct Codec<double> {
  static void Write(std::string& output, double value) {
    AppendFixed(output, std::bit_cast<uint64_t>(value));
  }
  static void Read(ByteReader& reader, double& value) {
    value = std::bit_cast<double>(reader.ReadFixed<uint64_t>());
  }
};

template <>
struct Codec<std::string> {
  static void Write(std::string& output, const std::string& value) {
    AppendLengthPrefixed(output, value);
  }
  static void Read(ByteReader& reader, std::string& value) { value = reader.ReadLengthPrefixed(); }
};

template <>
struct Codec<std::monostate> {
  static void Write(std::string&, std::monostate) {}
  static void Read(ByteReader&, std::monostate&) {}
};

template <>
struct Codec<Error> {
  static void Write(std::string& output, const Error& value) {
    internal::WriteV1Fields(output, value.code, value.message);
  }
  static void Read(ByteReader& reader, Error& value) {
    internal::ReadV1Fields(reader, value.code, value.message);
  }
};

template <typename Rep, typename Period>
struct Codec<std::chrono::duration<Rep, Period>> {
  using Type = std::chrono::duration<Rep, Period>;
  static void Write(std::string& output, Type value) {
    internal::WriteV1Fields(output, value.count());
  }
  static void Read(ByteReader& reader, Type& value) {
    Rep count{};
    internal::ReadV1Fields(reader, count);
    value = Type(count);
  }
};

template <typename Unit>
struct Codec<std::chrono::sys_time<Unit>> {
  using Type = std::chrono::sys_time<Unit>;
  static void Write(std::string& output, Type value) {
    internal::WriteV1Fields(output, value.time_since_epoch());
  }
  static void Read(ByteReader& reader, Type& value) {
    Unit since_epoch{};
    internal::ReadV1Fields(reader, since_epoch);
    value = Type(since_epoch);
  }
};

template <typename First, typename Second>
struct Codec<std::pair<First, Second>> {
  static void Write(std::string& output, const std::pair<First, Second>& value) {
    internal::WriteV1Fields(output, value.first, value.second);
  }
  static void Read(ByteReader& reader, std::pair<First, Second>& value) {
    internal::ReadV1Fields(reader, value.first, value.second);
  }
};

template <typename T>
struct Codec<std::optional<T>> {
  static void Write(std::string& output, const std::optional<T>& value) {
    internal::WriteV1Fields(output, value.has_value());
    if (value) internal::WriteV1Fields(output, *value);
  }
  static void Read(ByteReader& reader, std::optional<T>& value) {
    value.reset();
    if (ReadBoundedVarint(reader, 1) == 1) internal::ReadV1Fields(reader, value.emplace());
  }
};

template <typename T>
struct Codec<std::vector<T>> {
  static void Write(std::string& output, const std::vector<T>& values) {
    AppendVarint(output, values.size());
    for (const T& value : values) internal::WriteV1Fields(output, value);
  }
  static void Read(ByteReader& reader, std::vector<T>& values) {
    values.clear();
    // An element takes at least one byte, which bounds the allocation by the input size.
    uint64_t count = ReadBoundedVarint(reader, reader.GetRemaining().size());
    for (; count > 0 && !reader.HasFailed(); --count)
      internal::ReadV1Fields(reader, values.emplace_back());
  }
};

template <typename... T>
struct Codec<std::variant<T...>> {
  static void Write(std::string& output, const std::variant<T...>& value) {
    AppendVarint(output, value.index());
    std::visit([&](const auto& alternative) { internal::WriteV1Fields(output, alternative); },
               value);
  }
  static void Read(ByteReader& reader, std::variant<T...>& value) {
    const uint64_t stored_index = ReadBoundedVarint(reader, sizeof...(T) - 1);
    uint64_t index = 0;
    ((index++ == stored_index ? internal::ReadV1Fields(reader, value.template emplace<T>())
                              : void()),
     ...);
  }
};

template <typename T>
  requires requires(T value) { value.TieFields(); }
struct Codec<T> {
  static void Write(std::string& output, const T& value) {
    std::apply([&](const auto&... fields) { internal::WriteV1Fields(output, fields...); },
               value.TieFields());
  }
  static void Read(ByteReader& reader, T& value) {
    std::apply([&](auto&... fields) { internal::ReadV1Fields(reader, fields...); },
               value.TieFields());
  }
};

}  // namespace wakedb
