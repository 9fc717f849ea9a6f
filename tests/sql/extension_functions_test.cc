// tests/e2e/libsql_functions.test.js compares the results with libSQL's.

#include <bit>
#include <cmath>
#include <random>

#include "sandbox/vector_distance.h"
#include "tests/sql/test_database.h"

namespace wakedb {
namespace {

// The order of operations that vector_distance.h specifies. `volatile` prevents fusing.
float SumProducts(const std::vector<float>& left, const std::vector<float>& right) {
  const size_t block_end = left.size() / 16 * 16;
  std::vector<float> terms(16);
  for (size_t index = 0; index < left.size(); ++index) {
    const volatile float product = left[index] * right[index];
    if (index >= block_end) terms.push_back(0);
    terms[index < block_end ? index % 16 : terms.size() - 1] += product;
  }
  float sum = 0;
  for (const float term : terms) sum += term;
  return sum;
}

TEST(VectorDistanceTest, EveryInstructionSetComputesTheSpecifiedBits) {
  std::mt19937 generator(1);
  for (uint32_t count = 1; count < 200; ++count) {
    std::vector<float> left(2 * count + 3);
    std::vector<float> right(left.size());
    for (auto* vector : {&left, &right}) {
      for (float& element : *vector) element = static_cast<float>(generator() % 2001) / 999 - 1;
    }
    VectorPair pair{kFloat32Vector, count, reinterpret_cast<const uint8_t*>(left.data()),
                    reinterpret_cast<const uint8_t*>(right.data())};
    for (const VectorType type :
         {kFloat64Vector, kFloat8Vector, kFloat16Vector, kBfloat16Vector, kFloat32Vector}) {
      pair.type = type;
      for (const VectorMetric metric : {kCosineMetric, kEuclideanMetric}) {
        const float expected = ComputeDistancePortably(pair, metric);
        const float actual = ComputeDistance(pair, metric);
        EXPECT_TRUE(actual == expected || (std::isnan(actual) && std::isnan(expected)))
            << type << " " << metric << " " << count;
      }
    }
    left.resize(count);
    right.resize(count);
    const double norm_product = SumProducts(left, left) * SumProducts(right, right);
    EXPECT_EQ(ComputeDistance(pair, kCosineMetric),
              static_cast<float>(1 - SumProducts(left, right) / std::sqrt(norm_product)));
  }
}

// A trap of the sandbox would fail the program. --gtest_random_seed selects other inputs.
SQL_TEST(ExtensionFunctionsTest, MutatedInputGetsAResultOrAnError) {
  std::mt19937 generator(GTEST_FLAG_GET(random_seed));
  const auto mutate = [&](std::string text, std::string_view alphabet) {
    for (uint32_t count = generator() % 4; count > 0; --count) {
      const size_t offset = generator() % (text.size() + 1);
      const char byte = alphabet.empty()
                            ? static_cast<char>(generator() % 3 ? generator() % 9 : generator())
                            : alphabet[generator() % alphabet.size()];
      text.replace(offset, generator() % 3, generator() % 3, byte);
    }
    return text;
  };
  TestDatabase database;
  TestSession session(database);
  const char* const names[] = {"vector32", "vector64", "vector1bit",
                               "vector8",  "vector16", "vectorb16"};
  size_t error_count = 0;
  size_t statement_count = 0;
  const auto run_statement = [&](const std::string& sql, std::vector<Value> arguments) {
    const StepResult result =
        session.RunStep({.sql = sql, .positional_arguments = std::move(arguments)});
    ++statement_count;
    if (result.error_code.empty()) return;
    ++error_count;
    EXPECT_EQ(result.error_code, "SQLITE_ERROR") << sql << ": " << result.error_message;
  };
  for (int round = 0; round < 2000; ++round) {
    const char* const name = names[generator() % std::size(names)];
    const std::string use_vector = fmt::format(
        "SELECT vector_extract({0}(?1)), vector_distance_cos(?1, ?1), vector_distance_l2(?1, ?1)",
        names[generator() % std::size(names)]);
    auto blob = std::get<Blob>(session.QueryValue(fmt::format("SELECT {}('[1, -2, 3]')", name)));
    blob.bytes = mutate(blob.bytes, "");
    run_statement(use_vector, {blob});
    run_statement(use_vector, {mutate("[1.5, -2e3,3]", "[], .e-19x")});
    run_statement("SELECT 'ab1 é' REGEXP ?",
                  {mutate("^(a|b){1,3}[^x-z]\\s.*$", "()[]{}|*\\^-,9u")});
    run_statement("SELECT uuid_str(?)",
                  {mutate("{01234567-89ab-cdef-0123-456789abcdef}", "{}-0g")});
    if (round % 4 != 0) continue;
    session.RunScript("BEGIN");
    run_statement(fmt::format("CREATE TABLE item (v '{}')", mutate("F32_BLOB(2)", "( )09F")), {});
    run_statement(fmt::format("CREATE INDEX near ON item (libsql_vector_idx(v, '{}'))",
                              mutate("metric=l2", "= l2c")),
                  {});
    session.RunScript("ROLLBACK");
  }
  EXPECT_GT(error_count, statement_count / 10);
  EXPECT_LT(error_count, statement_count * 9 / 10);
}

SQL_TEST(ExtensionFunctionsTest, RefusesWhatLibsqlReadsAsAnotherValue) {
  TestDatabase database;
  TestSession session(database);
  EXPECT_STEP_ERROR(session.RunSql("SELECT vector('[1 2]')"), "SQLITE_ERROR",
                    "vector(): element 0 of a vector is not a number: '1 2'");
  EXPECT_STEP_ERROR(session.RunSql("SELECT vector(x'00ff03')"), "SQLITE_ERROR",
                    "a BLOB of 3 bytes is not a valid FLOAT1BIT vector");
}

SQL_TEST(ExtensionFunctionsTest, RegexpDoesNotBacktrack) {
  TestDatabase database;
  TestSession session(database);
  EXPECT_EQ(session.QueryValue("SELECT printf('%.100000c!', 'a') REGEXP '^(a+|a*a)+$'"),
            Value(int64_t{0}));
  EXPECT_STEP_ERROR(session.RunSql("SELECT 'a' REGEXP '(a{100}){100}'"), "SQLITE_ERROR",
                    "pattern too big");
}

// A file that 0.1.0 imported can have the entries of another function with the same name.
SQL_TEST(ExtensionFunctionsTest, AnIndexOnOneIsTrustedOnlyAfterItsComparisonAtLevel4) {
  TestDatabase database;
  database.format_level = FormatLevel::kV3;
  TestSession session(database);
  session.RunScript("CREATE TABLE item (name); CREATE INDEX matches ON item (name REGEXP 'a')");
  const auto uses_index = [&] {
    const StepResult plan =
        session.RunSql("EXPLAIN QUERY PLAN SELECT * FROM item WHERE (name REGEXP 'a') = 1");
    return std::get<std::string>(plan.rows.at(0).at(3)).contains("matches");
  };
  EXPECT_FALSE(uses_index());
  database.format_level = FormatLevel::kV4;
  EXPECT_FALSE(uses_index());
  session.RunScript("INSERT INTO item VALUES ('a')");
  EXPECT_TRUE(uses_index());
}

}  // namespace
}  // namespace wakedb
