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
//
// Each later level (WAKEDB_FIELDS_V3 and above) adds a trailer, which is omitted likewise
// and otherwise requires the earlier ones. It has one string for each struct: the encoding of its
// fields of that level, with their own trailers up to that level, or an empty string for the
// defaults.

#include <algorithm>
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

#define WAKEDB_ADDED_FIELDS(level, ...)                                                  \
  auto TieAddedFields(::wakedb::FormatLevelTag<level>) { return std::tie(__VA_ARGS__); } \
  auto TieAddedFields(::wakedb::FormatLevelTag<level>) const { return std::tie(__VA_ARGS__); }

#define WAKEDB_FIELDS_V2(...) WAKEDB_ADDED_FIELDS(::wakedb::FormatLevel::kV2, __VA_ARGS__)
#define WAKEDB_FIELDS_V3(...) WAKEDB_ADDED_FIELDS(::wakedb::FormatLevel::kV3, __VA_ARGS__)
#define WAKEDB_FIELDS_V4(...) WAKEDB_ADDED_FIELDS(::wakedb::FormatLevel::kV4, __VA_ARGS__)
#define WAKEDB_FIELDS_V5(...) WAKEDB_ADDED_FIELDS(::wakedb::FormatLevel::kV5, __VA_ARGS__)

namespace wakedb {

// Specializations provide Write(std::string&, const T&) and Read(ByteReader&, T&).
template <typename T>
struct Codec;

template <FormatLevel Level>
using FormatLevelTag = std::integral_constant<FormatLevel, Level>;

namespace internal {

template <typename... T>
void WriteV1Fields(std::string& output, const T&... values) {
  (Codec<T>::Write(output, values), ...);
}

template <typename... T>
void ReadV1Fields(ByteReader& reader, T&... values) {
  (Codec<T>::Read(reader, values), ...);
}

template <FormatLevel Level>
constexpr FormatLevel kPreviousLevel{std::to_underlying(Level) - 1};

// Calls `function<L>()` for each level L from 2 to `Level`, in ascending order.
template <FormatLevel Level, typename Function>
void ForEachAddedLevel(const Function& function) {
  if constexpr (Level > FormatLevel::kV2) ForEachAddedLevel<kPreviousLevel<Level>>(function);
  function.template operator()<Level>();
}

// Whether T itself declares the fields that `Level` added.
template <FormatLevel Level, typename T>
concept DeclaresFields = requires(T value) { value.TieAddedFields(FormatLevelTag<Level>()); };

template <FormatLevel Level, typename T>
auto TieFieldsUpTo(T& value) {
  if constexpr (Level == FormatLevel::kV1) {
    return value.TieFields();
  } else if constexpr (DeclaresFields<Level, T>) {
    return std::tuple_cat(TieFieldsUpTo<kPreviousLevel<Level>>(value),
                          value.TieAddedFields(FormatLevelTag<Level>()));
  } else {
    return TieFieldsUpTo<kPreviousLevel<Level>>(value);
  }
}

// The fields whose nested structs contribute to the trailer of `Level`. Above level 2, the structs
// within the fields of `Level` itself contribute to their parent's string instead.
template <FormatLevel Level, typename T>
auto TieTraversedFields(T& value) {
  return TieFieldsUpTo<std::max(kPreviousLevel<Level>, FormatLevel::kV2)>(value);
}

// Whether T or a type within its traversed fields declares the fields that `Level` added.
template <FormatLevel Level, typename T>
constexpr bool kHasFields = false;

template <FormatLevel Level, typename T>
  requires requires(T value) { value.TieFields(); }
constexpr bool kHasFields<Level, T> =
    DeclaresFields<Level, T> ||
    kHasFields<Level, decltype(TieTraversedFields<Level>(std::declval<T&>()))>;

template <FormatLevel Level, template <typename...> typename Container, typename... T>
  requires(!requires(Container<T...> value) { value.TieFields(); })
constexpr bool kHasFields<Level, Container<T...>> =
    std::disjunction_v<std::bool_constant<kHasFields<Level, std::remove_cvref_t<T>>>...>;

// The highest level up to `Level` that adds a field to T, at any depth.
template <typename T, FormatLevel Level = FormatLevel::kNewest>
constexpr FormatLevel kHighestLevel =
    kHasFields<Level, T> ? Level : kHighestLevel<T, kPreviousLevel<Level>>;

template <typename T>
constexpr FormatLevel kHighestLevel<T, FormatLevel::kV1> = FormatLevel::kV1;

// Calls `visit` for each struct within `value` that declares fields of `Level`, parents first.
template <FormatLevel Level, typename T, typename Visitor>
void VisitStructs(T& value, const Visitor& visit) {
  [[maybe_unused]] const auto descend = [&](auto&... parts) {
    (VisitStructs<Level>(parts, visit), ...);
  };
  if constexpr (!kHasFields<Level, std::remove_const_t<T>>) {
    return;
  } else if constexpr (requires { value.TieFields(); }) {
    if constexpr (DeclaresFields<Level, T>) visit(value);
    std::apply(descend, TieTraversedFields<Level>(value));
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

template <FormatLevel Level = FormatLevel::kNewest, typename... T>
FormatLevel AppendTrailers(std::string& output, FormatLevel max_level, const T&... values);

template <FormatLevel Level, typename T>
std::string EncodeAddedFields(const T& value) {
  std::string output;
  std::apply(
      [&](const auto&... fields) {
        WriteV1Fields(output, fields...);
        if constexpr (Level > FormatLevel::kV2) AppendTrailers<Level>(output, Level, fields...);
      },
      value.TieAddedFields(FormatLevelTag<Level>()));
  return output;
}

// Returns false if every field of `Level` has its default.
template <FormatLevel Level, typename... T>
bool AppendTrailer(std::string& output, const T&... values) {
  bool is_needed = false;
  const auto append_fields = [&]<typename Struct>(const Struct& value) {
    static const std::string kDefaultBytes = EncodeAddedFields<Level>(Struct{});
    const std::string bytes = EncodeAddedFields<Level>(value);
    const bool is_default = bytes == kDefaultBytes;
    is_needed |= !is_default;
    if constexpr (Level == FormatLevel::kV2) {
      output += bytes;
    } else {
      AppendLengthPrefixed(output, is_default ? std::string_view() : bytes);
    }
  };
  (VisitStructs<Level>(values, append_fields), ...);
  return is_needed;
}

// Appends the trailers up to `Level` and `max_level` that `values` need. Returns the level of the
// encoding.
template <FormatLevel Level, typename... T>
FormatLevel AppendTrailers(std::string& output, FormatLevel max_level, const T&... values) {
  FormatLevel level = FormatLevel::kV1;
  size_t size = output.size();
  ForEachAddedLevel<Level>([&]<FormatLevel TrailerLevel>() {
    if (TrailerLevel > max_level || !AppendTrailer<TrailerLevel>(output, values...)) return;
    level = TrailerLevel;
    size = output.size();
  });
  output.resize(size);
  return level;
}

template <FormatLevel Level, typename... T>
void ReadWithTrailers(ByteReader& reader, T&... values);

template <FormatLevel Level, typename T>
void ReadAddedFields(ByteReader& reader, T& value) {
  const auto added_fields = value.TieAddedFields(FormatLevelTag<Level>());
  if constexpr (Level == FormatLevel::kV2) {
    std::apply([&](auto&... fields) { ReadV1Fields(reader, fields...); }, added_fields);
  } else {
    ByteReader field_reader(reader.ReadLengthPrefixed());
    if (field_reader.IsAtEnd()) return;
    std::apply([&](auto&... fields) { ReadWithTrailers<Level>(field_reader, fields...); },
               added_fields);
    if (field_reader.HasFailed() || !field_reader.IsAtEnd()) reader.MarkFailed();
  }
}

// Reads `values` and their trailers up to `Level`.
template <FormatLevel Level, typename... T>
void ReadWithTrailers(ByteReader& reader, T&... values) {
  ReadV1Fields(reader, values...);
  ForEachAddedLevel<Level>([&]<FormatLevel TrailerLevel>() {
    if (reader.IsAtEnd()) return;
    const auto read_fields = [&](auto& value) { ReadAddedFields<TrailerLevel>(reader, value); };
    (VisitStructs<TrailerLevel>(values, read_fields), ...);
  });
}

}  // namespace internal

template <typename... T>
void WriteFields(std::string& output, const T&... values) {
  static_assert(((internal::kHighestLevel<T> == FormatLevel::kV1) && ...),
                "use WriteFinalFields or SerializeValue");
  internal::WriteV1Fields(output, values...);
}

template <typename... T>
void ReadFields(ByteReader& reader, T&... values) {
  static_assert(((internal::kHighestLevel<T> == FormatLevel::kV1) && ...),
                "use ReadFinalFields or DeserializeValue");
  internal::ReadV1Fields(reader, values...);
}

// Writes `values` with their trailers. Nothing may follow them in `output`.
template <typename... T>
void WriteFinalFields(std::string& output, const T&... values) {
  internal::WriteV1Fields(output, values...);
  internal::AppendTrailers(output, FormatLevel::kNewest, values...);
}

template <typename... T>
void ReadFinalFields(ByteReader& reader, T&... values) {
  internal::ReadWithTrailers<FormatLevel::kNewest>(reader, values...);
}

// Omits the fields above `level`, which the reader then sees with their defaults.
template <typename T>
std::string SerializeValue(const T& value, FormatLevel level = FormatLevel::kNewest) {
  std::string output;
  internal::WriteV1Fields(output, value);
  internal::AppendTrailers(output, level, value);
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
