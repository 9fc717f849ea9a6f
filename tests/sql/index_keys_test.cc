// Stored indexes stay valid only while every build computes the same keys. If a checksum changes
// with SQLite or a patch, that needs a new function revision (docs/formats/compatibility.md).

#include <absl/strings/str_replace.h>
#include <sqlite3.h>

#include "base/checksum.h"
#include "sandbox/guest/abi.h"
#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

static_assert(kFunctionRevision == 2 && kExtensionRevision == 0x50000,
              "kGoldenIndexes and kRevisedIndexes have the keys of these revisions");

// Each index then has one page.
constexpr uint32_t kPageSize = 32768;

constexpr char kTableSql[] = R"(
    CREATE TABLE t(x, i INTEGER, r REAL, s TEXT, n NUMERIC, j TEXT,
                   virtual_text TEXT AS (r), stored_real REAL AS (s) STORED))";

constexpr char kRowsSql[] = R"(
    INSERT INTO t SELECT column1, column1, column1, column1, column1,
      json_object('a', iif(typeof(column1) = 'blob', 0, column1), 'b', json('[1, 2.50, "\u00e9", null]'))
    FROM (VALUES (NULL), (0), (1), (-7), (255), (9007199254740993), (9223372036854775807),
      (-9223372036854775807), (-0.0), (0.1), (0.1 + 0.2), (1.0 / 3), (2.0), (2.5), (-2.675), (1e15),
      (1e16), (123456789.123456789), (2460310.75), (1704067200), (5e-324), (2.2250738585072014e-308),
      (1.7976931348623157e308), (9223372036854775808), (1e999), (''), (' 12 '), ('12abc'), ('0x10'),
      ('1e3'), ('.5'), ('1.00000000000000011102230246251565'), ('99999999999999999999'), ('abc  '),
      ('ABC'), ('abc'), ('a_c%'), ('it''s'), ('Éé߷€😀'), ('a' || char(0) || 'b'), ('a' || char(10)),
      ('2024-02-29'), ('2023-02-31'), ('2024-12-30T23:59:59.9996+02:00'), ('24:00'), (x''),
      (x'00ff'), (x'616263'), (x'c328'));
    ALTER TABLE t ADD COLUMN added DEFAULT 2.0)";

struct GoldenIndex {
  // Of the index's page.
  uint32_t checksum;
  // What follows "ON t".
  const char* definition;
};

constexpr GoldenIndex kGoldenIndexes[] = {
    {0x4806e4e3, "(x)"},
    {0xec04b01a, "(i, r, s, n)"},
    {0x65ca6ca0, "(x DESC)"},
    {0x18002bdf, "(x COLLATE NOCASE)"},
    {0xe4cbffc0, "(x COLLATE RTRIM)"},
    {0x3c7505ac, "(virtual_text)"},
    {0xde3c2748, "(stored_real)"},
    {0x624a1bd7, "(added)"},
    {0xf9373685, "(CAST(x AS TEXT), CAST(x AS BLOB), x || '')"},
    {0x12cba4b0, "(CAST(x AS INTEGER), CAST(x AS REAL), CAST(x AS NUMERIC))"},
    {0x5c2ddb7e, "(x + 1, x - 0.1, x * 3, x / 7, x % 7, -x)"},
    {0xe03512f4, "(x & 6, x | 6, x << 3, x >> 3, ~x, NOT x)"},
    {0x6fa3528f, "(x < 2.5, s < 2.5, i = r, n = '1e3', x IN (1, '2', 2.5), x BETWEEN 1 AND 'b')"},
    {0xa347345e, "(x) WHERE s > 0.1 AND r IS NOT NULL"},
    {0xb5b3f2a8, "(like('a_c%', x), like('a\\_c%', x, '\\'), glob('[a-c]*', x))"},
    {0x27eb521d, "(abs(x), sign(x), round(x), round(x, 2))"},
    {0xe47acc5e, "(ceil(x), ceiling(x), floor(x), trunc(x), mod(x, 0.7), sqrt(x))"},
    {0x24567ab3, "(degrees(x), radians(x), pi())"},
    {0x889f9e8a, "(coalesce(x, 1), ifnull(x, 1), nullif(x, 2), iif(x, 1, 2), if(x, 1), typeof(x))"},
    {0xc3d31def, "(likely(x), unlikely(x), likelihood(x, 0.5), subtype(x))"},
    {0xd09fcb75, "(max(x, s, 2), min(x, s, 'B' COLLATE NOCASE))"},
    {0xc99ee8db, "(lower(x), upper(x), soundex(x))"},
    {0x3d2b4250, "(length(x), octet_length(x), unicode(x), instr(x, 'c'))"},
    {0x6dd32a7b, "(trim(x), ltrim(x, 'a1'), rtrim(x, '0 '), replace(x, '1', 'é'))"},
    {0x0a4e03e2, "(substr(x, 2, 3), substring(x, -2))"},
    {0x323a7969, "(hex(x), unhex(x), quote(x), char(i), zeroblob(i % 5))"},
    {0x42eac383, "(unistr(x || '\\u00e9'), unistr_quote(x))"},
    {0xe30b9bfa, "(concat(x, r), concat_ws('-', x, r))"},
    {0x625847ee, "(printf('%d %,d %x %s %.2s %q %Q', x, x, x, x, x, x, x))"},
    {0xed57c6b7, "(format('%.3f %e %g %!.20g', x % 1000 + 0.0005, x, x, x))"},
    {0xbcffac41, "(date(x), time(x), datetime(x, 'subsec'), julianday(x), unixepoch(x))"},
    {0x86a2477c, "(datetime(x, 'auto'), date(x, '+1 month', 'floor'), date(x, 'weekday 1'))"},
    {0xffd56ffc, "(strftime('%f %j %G %V %W %U %s %J', x), timediff(x, '2000-01-31'))"},
    {0x1bb6ead0,
     "(j -> 'a', j ->> 'a', json_extract(j, '$.a', '$.b[1]'), jsonb_extract(j, '$.b'))"},
    {0x88bd51d9,
     "(json(j), jsonb(j), json_pretty(j), json_type(j, '$.a'), json_array_length(j, '$.b'))"},
    {0xf009d6b3,
     "(json_valid(x), json_valid(x, 15), json_error_position(x), json_quote(j ->> 'a'))"},
    {0x8a640a59,
     "(json_array(j ->> 'a'), jsonb_array(j ->> 'a'), json_object('k', j), jsonb_object('k', j))"},
    {0x40108b31,
     "(json_set(j, '$.c', 0.1), json_insert(j, '$.b[#]', 1), json_replace(j, '$.a', j))"},
    {0x310974e6,
     "(jsonb_set(j, '$.c', 0.1), jsonb_insert(j, '$.b[#]', 1), jsonb_replace(j, '$.a', j))"},
    {0x0f715fa3,
     "(json_patch(j, '{b:null}'), json_remove(j, '$.b[0]'), json_array_insert(j, '$.b[0]', 1))"},
    {0x9bf67704,
     "(jsonb_patch(j, '{b:null}'), jsonb_remove(j, '$.b[0]'), jsonb_array_insert(j, '$.b[0]', 1))"},
    {0x022bc810,
     "(geopoly_blob(geopoly_regular(i % 9, 0, 2, 5)), geopoly_json(geopoly_regular(i % 9, 0, 2, "
     "3)))"},
    {0x3f5d30b0,
     "(geopoly_area(geopoly_regular(0, 0, i % 9, 7)), geopoly_svg(geopoly_regular(i % 9, 0, 2, "
     "3)))"},
    {0xfb061703,
     "(geopoly_bbox(geopoly_ccw(geopoly_xform(geopoly_regular(0, 0, 2, 5), 1, 0, 0, -1, i % 9, "
     "0))))"},
    {0xd783cdc6, "(geopoly_contains_point(geopoly_regular(0, 0, 2, 5), i % 3, 0))"},
    {0xe1b21e18, "(geopoly_overlap(geopoly_regular(i % 9, 0, 2, 5), geopoly_regular(0, 0, 4, 4)))"},
    {0x6ba98b88, "(geopoly_within(geopoly_regular(i % 9, 0, 2, 5), geopoly_regular(0, 0, 4, 4)))"},
    {0x104acc2c, "(regexp('^[a-c]+$|\\d\\.', x), regexpi('ab', x), uuid_str(x), uuid_blob(x))"},
    {0x87462695, "(vector(VECTOR), vector32(VECTOR), vector64(VECTOR), vector1bit(VECTOR))"},
    {0x4efa1e80, "(vector8(VECTOR), vector16(VECTOR), vectorb16(VECTOR))"},
    {0xf2119cae, "(vector_extract(VECTOR), typeof(libsql_vector_idx(x)))"},
    {0xd8fd7064, "(vector_distance_cos(VECTOR, vector(vector1bit(VECTOR))))"},
    {0xe282ee9c, "(vector_distance_l2(vector8(VECTOR), vector8(vectorb16(VECTOR))))"},
};

// Replaces VECTOR in a definition. Its 20 elements use both a block and the remainder of a sum.
constexpr char kVectorSql[] =
    "printf('[%d.1,-2.7,1e-5,4,5.5,6,7.3,8,9,0.01,11,12,13,14.9,15,16,17,18,19,%d]', i % 99, "
    "length(s))";

SQL_TEST(IndexKeysTest, EqualThoseOfTheFunctionRevision) {
  TestDatabase database({}, kPageSize);
  TestSession session(database);
  session.RunScript(fmt::format("{}; {}", kTableSql, kRowsSql));
  int index_count = 0;
  for (const auto& [checksum, definition] : kGoldenIndexes) {
    SCOPED_TRACE(definition);
    session.RunScript(fmt::format("CREATE INDEX i{} ON t{}", ++index_count,
                                  absl::StrReplaceAll(definition, {{"VECTOR", kVectorSql}})));
    const auto root_page =
        std::get<int64_t>(session.QueryValue("SELECT max(rootpage) FROM sqlite_schema"));
    ASSERT_EQ(session.QueryValue("PRAGMA page_count"), Value(root_page));
    ReadContext context{kNoDeadline};
    const PageRef page = database.BeginRead(false)->ReadPage(root_page, context).value();
    const auto actual = static_cast<uint32_t>(ComputeChecksum({page.get(), kPageSize}));
    EXPECT_EQ(fmt::format("{:#010x}", actual), fmt::format("{:#010x}", checksum));
  }
  // A write computes its entries in other code than CREATE INDEX.
  session.RunScript("INSERT INTO t(x, i, r, s, n, j) SELECT x, x, x, x, x, j FROM t");
  EXPECT_EQ(session.QueryValue("PRAGMA integrity_check"), Value("ok"));
}

// The rows have enough elements for the order of additions and rare roundings to matter.
SQL_TEST(IndexKeysTest, EqualThoseOfTheExtensionRevision) {
  constexpr struct {
    // Those of level 4 are from release 0.4.0.
    uint32_t level4_checksum;
    uint32_t level5_checksum;
    const char* call;
  } kRevisedIndexes[] = {
      {0x2ec7aadf, 0x05134b76, "vector_distance_l2(text, zeroblob(256))"},
      {0x3613655f, 0xc89ff255, "vector_distance_cos(text, vector(vector8(text)))"},
      {0x9c1146ef, 0x04e883f3, "vector64(text)"},
      {0xc42407c1, 0x0af68d64, "vector_extract(vector64(text))"},
      {0x814831ba, 0x26337d73, "regexp('^.[+-]?[0-4]+[.]', text) || regexpi('[A-_]\\x31', text)"},
  };
  for (const FormatLevel level : {FormatLevel::kV4, FormatLevel::kV5}) {
    TestDatabase database;
    database.format_level = level;
    TestSession session(database);
    session.RunScript(R"(
        CREATE TABLE t AS SELECT '[' || group_concat(printf('%d.%05d5e%d', value % 9 + 1,
          value * 7919 % 100000, value % 31 - 28)) || ']' AS text
        FROM generate_series(0, 12799) GROUP BY value / 64)");
    for (const auto& [level4_checksum, level5_checksum, call] : kRevisedIndexes) {
      const Value keys =
          session.QueryValue(fmt::format("SELECT group_concat(quote({})) FROM t", call));
      const auto actual = static_cast<uint32_t>(ComputeChecksum(std::get<std::string>(keys)));
      const uint32_t expected = level == FormatLevel::kV4 ? level4_checksum : level5_checksum;
      EXPECT_EQ(fmt::format("{:#010x}", actual), fmt::format("{:#010x}", expected)) << call;
    }
  }
}

SQL_TEST(IndexKeysTest, CoverEveryDeterministicFunction) {
  // MathFingerprintTest covers the first 20. The others identify the build or write its log.
  std::string covered =
      " acos( acosh( asin( asinh( atan( atan2( atanh( cos( cosh( exp( ln( log( log10( log2( pow( "
      "power( sin( sinh( tan( tanh( fts5_source_id( sqlite_log(";
  for (const GoldenIndex& index : kGoldenIndexes)
    covered += absl::StrReplaceAll(index.definition, {{"(", "( "}});
  TestDatabase database;
  const StepResult functions = TestSession(database).RunSql(
      fmt::format("SELECT DISTINCT name FROM pragma_function_list WHERE type = 's' AND flags & {} "
                  "AND name GLOB '[a-z]*'",
                  SQLITE_DETERMINISTIC));
  ASSERT_GT(functions.rows.size(), 100u);
  for (const auto& row : functions.rows) {
    const auto& name = std::get<std::string>(row.at(0));
    EXPECT_TRUE(covered.contains(" " + name + "(")) << name;
  }
}

}  // namespace
}  // namespace wakedb
