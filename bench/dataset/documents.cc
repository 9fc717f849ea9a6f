// A wiki with an FTS5 index and bodies of 2 to 70 KB, most of which have overflow chains.

#include "bench/dataset/random.h"
#include "bench/dataset/schemas.h"

namespace wakedb::bench {
namespace {

// Each sentence ends with a random reference, which keeps the compression ratio near that of prose.
std::string GenerateBody(uint64_t seed) {
  const int64_t sentence_count = (12 + DrawInteger(seed, 0, 12)) << DrawInteger(seed, 1, 5);
  std::string body;
  for (int64_t index = 0; index < sentence_count; ++index) {
    const uint64_t sentence_seed = HashNumber(seed, 2 + index);
    body += fmt::format("{} [{:x}].\n", GenerateText(sentence_seed, 20), sentence_seed >> 48);
  }
  return body;
}

class DocumentsDataset final : public Dataset {
 public:
  DocumentsDataset(uint64_t seed, int64_t scale)
      : seed_(HashNumber(seed, 0)),
        authors_{"authors",
                 {"id", "name", "favorite_tag", "biography"},
                 scale,
                 [this](int64_t id) { return GenerateAuthor(id); }},
        documents_{"documents",
                   {"id", "slug", "title", "tag", "body"},
                   scale * ScatteredRelation::kChildrenPerParent,
                   [this](int64_t id) { return GenerateDocument(id); }},
        comments_{"comments",
                  {"id", "document_id", "author_id", "score", "content"},
                  documents_.row_count * ScatteredRelation::kChildrenPerParent,
                  [this](int64_t id) { return GenerateComment(id); }},
        tag_count_(scale),
        tag_documents_(seed, tag_count_),
        document_comments_(HashNumber(seed, 1), documents_.row_count) {}

  std::string GetSchemaSql() const override {
    return R"(
      CREATE TABLE authors (id INTEGER PRIMARY KEY, name TEXT, favorite_tag TEXT, biography TEXT,
        version INTEGER DEFAULT 0);
      CREATE TABLE documents (id INTEGER PRIMARY KEY, slug TEXT NOT NULL UNIQUE, title TEXT,
        tag TEXT, body TEXT);
      CREATE TABLE comments (id INTEGER PRIMARY KEY, document_id INTEGER NOT NULL,
        author_id INTEGER, score INTEGER, content TEXT);
      CREATE INDEX comments_by_document ON comments (document_id);
      CREATE VIRTUAL TABLE search USING fts5 (title, tag, body, content = documents,
        content_rowid = id);
      CREATE TRIGGER index_document AFTER INSERT ON documents BEGIN
        INSERT INTO search (rowid, title, tag, body) VALUES (new.id, new.title, new.tag, new.body);
      END;)";
  }

  std::vector<Table> ListTables() const override { return {authors_, documents_, comments_}; }

 private:
  static std::string FormatTag(int64_t tag) { return fmt::format("tag{}", tag); }
  std::string GetTitle(int64_t id) const { return GenerateText(HashNumber(seed_, id), 6); }
  int64_t GetFavoriteTag(int64_t id) const { return DrawInteger(seed_ + 1, id, tag_count_); }
  int64_t GetCommentScore(int64_t id) const { return DrawInteger(seed_ + 2, id, 100); }
  int64_t GetCommentAuthor(int64_t id) const {
    return DrawInteger(seed_ + 3, id, authors_.row_count);
  }

  Row GenerateAuthor(int64_t id) const {
    const uint64_t row_seed = HashNumber(seed_ + 4, id);
    return {id, GenerateText(row_seed, 2), FormatTag(GetFavoriteTag(id)),
            GenerateText(row_seed + 1, 60)};
  }

  Row GenerateDocument(int64_t id) const {
    return {id, GenerateUniqueText(seed_ + 5, id), GetTitle(id),
            FormatTag(tag_documents_.GetParent(id)), GenerateBody(HashNumber(seed_ + 6, id))};
  }

  Row GenerateComment(int64_t id) const {
    return {id, document_comments_.GetParent(id), GetCommentAuthor(id), GetCommentScore(id),
            GenerateText(HashNumber(seed_ + 7, id), 10)};
  }

  Query BuildSearch(int64_t tag) const {
    Query query{.sql = "SELECT rowid, title FROM search(?) ORDER BY rowid LIMIT 20",
                .arguments = {FormatTag(tag)},
                .leaf_rounds = 3};
    for (const int64_t id : tag_documents_.ListChildren(tag)) {
      query.expected_rows.push_back({id, GetTitle(id)});
    }
    return query;
  }

  // In the two lookups, an overflow chain counts as one round: its pages are usually consecutive.
  Query BuildIndexLookup(uint64_t key) const override {
    return documents_.BuildLookup(1, documents_.SelectRowNumber(key), 3);
  }

  Query BuildPrimaryKeyLookup(uint64_t key) const override {
    return documents_.BuildLookup(0, documents_.SelectRowNumber(key), 2);
  }

  Query BuildList(uint64_t key) const override {
    return BuildSearch(DrawInteger(key, 0, tag_count_));
  }

  Query BuildJoin(uint64_t key) const override {
    const int64_t document = documents_.SelectRowNumber(key);
    Query query{.sql =
                    "SELECT d.title, c.score, a.name FROM documents d "
                    "JOIN comments c ON c.document_id = d.id JOIN authors a ON a.id = c.author_id "
                    "WHERE d.id = ? ORDER BY c.id LIMIT 20",
                .arguments = {document},
                .leaf_rounds = 3};
    for (const int64_t id : document_comments_.ListChildren(document)) {
      query.expected_rows.push_back(
          {GetTitle(document), GetCommentScore(id), GenerateAuthor(GetCommentAuthor(id))[1]});
    }
    return query;
  }

  Query BuildRange(uint64_t key) const override {
    return comments_.BuildRange(key, "score", [this](int64_t id) { return GetCommentScore(id); });
  }

  std::vector<Query> BuildPageLoad(uint64_t key) const override {
    const int64_t document = documents_.SelectRowNumber(key);
    const std::vector<int64_t> comments = document_comments_.ListChildren(document);
    const int64_t author = GetCommentAuthor(comments.back());
    const int64_t tag = GetFavoriteTag(author);
    return {BuildIndexLookup(key),
            comments_.BuildList("document_id = ? ORDER BY id", document, comments),
            authors_.BuildLookup(0, author, 1), BuildSearch(tag),
            documents_.BuildLookup(0, tag_documents_.ListChildren(tag).back(), 1)};
  }

  Operation BuildInsert(uint64_t key, uint64_t write_id) const override {
    const std::string tag = FormatTag(GetInsertionTime(write_id));
    const std::string body = GenerateBody(write_id);
    Operation write = BuildPointUpdate(key, write_id);
    write.queries.push_back(
        documents_.BuildInsert({GenerateUniqueText(write_id, GetInsertionTime(write_id)),
                                GenerateText(write_id, 6), tag, body}));
    write.read_back = {
        .sql = "SELECT body FROM search(?)", .arguments = {tag}, .expected_rows = {{body}}};
    return write;
  }

  Operation BuildPointUpdate(uint64_t key, uint64_t write_id) const override {
    return authors_.BuildPointUpdate(key, write_id, 1);
  }

  uint64_t seed_;
  Table authors_;
  Table documents_;
  Table comments_;
  int64_t tag_count_;
  ScatteredRelation tag_documents_;
  ScatteredRelation document_comments_;
};

}  // namespace

std::unique_ptr<Dataset> CreateDocumentsDataset(uint64_t seed, int64_t scale) {
  return std::make_unique<DocumentsDataset>(seed, scale);
}

}  // namespace wakedb::bench
