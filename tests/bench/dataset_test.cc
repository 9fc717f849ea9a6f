#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/bytes.h"
#include "base/compression.h"
#include "bench/dataset/generator.h"
#include "bench/dataset/random.h"
#include "bench/dataset/sqlite_file.h"
#include "tests/support/assertions.h"

namespace wakedb::bench {
namespace {

constexpr uint64_t kSizeBytes = 8'000'000;

std::string GetTemporaryPath() {
  return fmt::format("{}wakedb-dataset-{}.db", testing::TempDir(), getpid());
}

class DatasetTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    ASSERT_OK(GenerateDatasetFile({GetParam(), /*seed=*/7, kSizeBytes}, path_));
    ASSERT_OK_AND_ASSIGN(file_, SqliteFile::OpenFile(path_));
    ASSERT_OK_AND_ASSIGN(const auto rows, file_.ExecuteStatement(kSelectSpecSql));
    ASSERT_OK_AND_ASSIGN(const DatasetSpec spec, ParseSpecRows(rows));
    ASSERT_OK_AND_ASSIGN(dataset_, CreateDataset(spec));
  }

  void TearDown() override { std::filesystem::remove(path_); }

  std::vector<Row> ExecuteQuery(const Query& query) {
    auto rows = file_.ExecuteStatement(query.sql, query.arguments);
    EXPECT_OK(rows);
    return rows.value_or(std::vector<Row>());
  }

  void ExpectAnswer(const Query& query) {
    EXPECT_EQ(ExecuteQuery(query), query.expected_rows) << query.sql;
  }

  std::string path_ = GetTemporaryPath();
  SqliteFile file_;
  std::unique_ptr<Dataset> dataset_;
};

TEST_P(DatasetTest, AnswersMatchSqliteBeforeAndAfterWritesToTheSameKeys) {
  ASSERT_OK(file_.ExecuteScript("BEGIN"));
  std::vector<Query> read_backs;
  for (uint64_t nonce = 0; nonce < 2; ++nonce) {
    for (int kind = 0; kind <= std::to_underlying(OperationKind::kMaxValue); ++kind) {
      for (uint64_t key = 0; key < 50; ++key) {
        const Operation operation =
            dataset_->BuildOperation(static_cast<OperationKind>(kind), key, nonce);
        for (const Query& query : operation.queries) {
          EXPECT_TRUE(operation.IsWrite() || !query.expected_rows.empty()) << query.sql;
          ExpectAnswer(query);
        }
        if (operation.IsWrite()) read_backs.push_back(*operation.read_back);
        ASSERT_FALSE(HasFailure());
      }
    }
  }
  ASSERT_OK(file_.ExecuteScript("COMMIT"));
  EXPECT_EQ(read_backs.size(), 200);
  for (const Query& query : read_backs) ExpectAnswer(query);
}

TEST_P(DatasetTest, WritesSatisfyForeignKeys) {
  ASSERT_OK(file_.ExecuteScript("PRAGMA foreign_keys = ON; BEGIN"));
  for (uint64_t key = 0; key < 50; ++key) {
    const Operation insert = dataset_->BuildOperation(OperationKind::kInsert, key);
    for (const Query& query : insert.queries) ExpectAnswer(query);
  }
  ASSERT_OK(file_.ExecuteScript("COMMIT"));
}

TEST_P(DatasetTest, ReadBackDetectsALostWrite) {
  for (const OperationKind kind : {OperationKind::kInsert, OperationKind::kPointUpdate}) {
    const Query query = *dataset_->BuildOperation(kind, 1).read_back;
    EXPECT_NE(ExecuteQuery(query), query.expected_rows) << query.sql;
  }
}

TEST_P(DatasetTest, ReadBackLookupFindsOnlyItsOwnInsert) {
  for (int64_t index = 0; index < 3; ++index) {
    const Operation insert = dataset_->BuildOperation(OperationKind::kInsert, 1, index);
    for (const Query& query : insert.queries) ExpectAnswer(query);
    if (!insert.build_read_back_lookup) continue;
    ExpectAnswer(insert.build_read_back_lookup(index));
    EXPECT_TRUE(ExecuteQuery(insert.build_read_back_lookup(index - 1)).empty());
  }
}

TEST_P(DatasetTest, NoQueryScansATable) {
  for (int kind = 0; kind <= std::to_underlying(OperationKind::kMaxValue); ++kind) {
    Operation operation = dataset_->BuildOperation(static_cast<OperationKind>(kind), 1);
    if (operation.IsWrite()) operation.queries.push_back(*operation.read_back);
    for (const Query& query : operation.queries) {
      for (const Row& row : ExecuteQuery({"EXPLAIN QUERY PLAN " + query.sql, query.arguments})) {
        const auto& step = std::get<std::string>(row[3]);
        EXPECT_TRUE(!step.starts_with("SCAN") || step.contains("VIRTUAL TABLE")) << query.sql;
      }
    }
  }
}

TEST_P(DatasetTest, FileHasRequestedSizeAndRealisticCompressibility) {
  ExpectAnswer({.sql = "PRAGMA integrity_check", .expected_rows = {{"ok"}}});
  ExpectAnswer({.sql = "PRAGMA foreign_key_check"});
  const double size_bytes = std::filesystem::file_size(path_);
  EXPECT_NEAR(size_bytes, kSizeBytes, 0.15 * kSizeBytes);

  std::ifstream stream(path_, std::ios::binary);
  std::string block(64 * kKiB, 0);
  size_t compressed_bytes = 0;
  while (stream.read(block.data(), std::ssize(block)))
    compressed_bytes += CompressBytes(block).size();
  EXPECT_NEAR(size_bytes / compressed_bytes, 2.75, 0.5);
}

INSTANTIATE_TEST_SUITE_P(Schemas, DatasetTest, testing::ValuesIn(ListSchemaNames()),
                         [](const auto& info) { return info.param; });

TEST(OperationTest, ReadsHaveTheSameSizesInEverySchema) {
  for (const std::string& schema : ListSchemaNames()) {
    SCOPED_TRACE(schema);
    ASSERT_OK_AND_ASSIGN(const auto dataset, CreateDataset({.schema = schema, .scale = 5000}));
    for (uint64_t key = 0; key < 20; ++key) {
      const auto get_rows = [&](OperationKind kind) {
        return dataset->BuildOperation(kind, key).queries.at(0).expected_rows;
      };
      EXPECT_EQ(get_rows(OperationKind::kIndexLookup).size(), 1);
      EXPECT_EQ(get_rows(OperationKind::kPrimaryKeyLookup).size(), 1);
      EXPECT_EQ(get_rows(OperationKind::kList).size(), 20);
      EXPECT_EQ(get_rows(OperationKind::kJoin).size(), 20);
      EXPECT_EQ(get_rows(OperationKind::kRange).at(0).at(0), Value(5000));
      EXPECT_EQ(dataset->BuildOperation(OperationKind::kPageLoad, key).queries.size(), 5);
    }
  }
}

TEST(GeneratorTest, UsesThePageSizeAndReportsAnUnwritablePath) {
  const std::string path = GetTemporaryPath();
  ASSERT_OK(GenerateDatasetFile({.size_bytes = 0, .page_size = 16384}, path));
  ASSERT_OK_AND_ASSIGN(SqliteFile file, SqliteFile::OpenFile(path));
  EXPECT_EQ(file.ExecuteStatement("PRAGMA page_size").value(), std::vector<Row>{Row{16384}});
  std::filesystem::remove(path);
  EXPECT_ERROR(GenerateDatasetFile({.size_bytes = 0}, path + "/file"), ErrorCode::kInternal, path);
}

TEST(DatasetSpecTest, RejectsUnknownSchemaAndVersion) {
  EXPECT_ERROR(CreateDataset({.schema = "blog"}), ErrorCode::kInvalidArgument, "blog");
  EXPECT_ERROR(ParseSpecRows({{99, "shop", 1, 1}}), ErrorCode::kInvalidArgument, "version");
}

TEST(PermutationTest, IsABijectionForEverySize) {
  for (int64_t size = 1; size < 300; ++size) {
    const Permutation permutation(size, size);
    for (int64_t number = 0; number < size; ++number) {
      const int64_t image = permutation.MapForward(number);
      ASSERT_LT(image, size);
      ASSERT_EQ(permutation.MapBackward(image), number);
    }
  }
}

TEST(ScatteredRelationTest, ChildrenAreFarApart) {
  const ScatteredRelation relation(1, 1'000'000);
  const std::vector<int64_t> children = relation.ListChildren(12345);
  for (size_t index = 1; index < children.size(); ++index) {
    EXPECT_GT(children[index] - children[index - 1], 1000);
  }
}

}  // namespace
}  // namespace wakedb::bench
