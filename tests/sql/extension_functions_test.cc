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
  float sum = 0;
  for (size_t index = 0; index < left.size(); ++index) {
    const volatile float product = left[index] * right[index];
    sum += product;
  }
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
        const float expected = ComputeDistancePortably(pair, metric, INFINITY);
        const float actual = ComputeDistance(pair, metric, INFINITY);
        EXPECT_TRUE(actual == expected || (std::isnan(actual) && std::isnan(expected)))
            << type << " " << metric << " " << count;
      }
    }
    left.resize(count);
    right.resize(count);
    const double norm_product = SumProducts(left, left) * SumProducts(right, right);
    EXPECT_EQ(ComputeDistance(pair, kCosineMetric, INFINITY),
              static_cast<float>(1 - SumProducts(left, right) / std::sqrt(norm_product)));
  }
}

// Equal terms make the rounding errors of a sum accumulate, and the scales overflow or underflow
// it.
TEST(VectorDistanceTest, MaxDistanceExcludesOnlyGreaterDistances) {
  std::mt19937 generator(1);
  std::uniform_real_distribution<float> distribution(0.5, 1);
  size_t excluded_count = 0;
  for (int iteration = 0; iteration < 2000; ++iteration) {
    const uint32_t count = 1 + generator() % (iteration % 50 == 0 ? kMaxDimensionCount : 500);
    std::array<std::vector<float>, 2> vectors;
    for (std::vector<float>& vector : vectors) {
      const int exponent = iteration % 4 < 2 ? 0 : static_cast<int>(generator() % 150) - 80;
      const auto draw_element = [&] { return std::ldexp(distribution(generator), exponent); };
      vector.assign(count, draw_element());
      if (iteration % 4 % 3 == 1) std::ranges::generate(vector, draw_element);
    }
    const VectorPair pair{kFloat32Vector, count,
                          reinterpret_cast<const uint8_t*>(vectors[0].data()),
                          reinterpret_cast<const uint8_t*>(vectors[1].data())};
    for (const VectorMetric metric : {kCosineMetric, kEuclideanMetric}) {
      const float distance = ComputeDistance(pair, metric, INFINITY);
      if (std::isnan(distance)) {
        EXPECT_TRUE(std::isnan(ComputeDistance(pair, metric, 0))) << iteration;
        continue;
      }
      ASSERT_EQ(ComputeDistance(pair, metric, distance), distance) << iteration << " " << metric;
      excluded_count += ComputeDistance(pair, metric, distance / 2) != distance;
    }
  }
  EXPECT_GT(excluded_count, 1000u);
}

TEST(VectorDistanceTest, MaxDistanceKeepsADistanceWhoseEstimateOverflows) {
  for (uint32_t count = 1000; count < 1020; ++count) {
    const std::vector<float> zeros(count);
    const double largest_element = std::sqrt(double{std::numeric_limits<float>::max()} / count);
    for (int step = -20; step < 20; ++step) {
      const std::vector vector(count, static_cast<float>(largest_element * (1 + step * 0x1p-21)));
      const VectorPair pair{kFloat32Vector, count, reinterpret_cast<const uint8_t*>(zeros.data()),
                            reinterpret_cast<const uint8_t*>(vector.data())};
      const float distance = ComputeDistance(pair, kEuclideanMetric, INFINITY);
      ASSERT_EQ(ComputeDistance(pair, kEuclideanMetric, distance), distance)
          << count << " " << step;
    }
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
