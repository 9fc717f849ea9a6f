// With @wakedb/knex, a column named "length" must have its value, and the last of two columns with one name must win.
// CONTROL=1 gives these columns other names in the queries.
// Bug id: client-503.
import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "app", [
  "CREATE TABLE films (id INTEGER PRIMARY KEY, title TEXT, length INTEGER)",
  "CREATE TABLE translations (film_id INTEGER, title TEXT)",
  "INSERT INTO films VALUES (1, 'Alien', 117)",
  "INSERT INTO translations VALUES (1, 'Obcy')",
]);
const failures = [];
const checkValue = (description, actual, expected) => {
  if (actual !== expected) failures.push(`${description} is ${actual}, expected ${expected}`);
};
for (const scheme of ["http", "ws"]) {
  const url = `${owner.url.replace("http", scheme)}/db/app/`;
  const knex = requirePackage("knex")(requirePackage("@wakedb/knex").createKnexConfig({ url }));
  const lengthName = IS_CONTROL ? "minutes" : "length";
  const film = await knex("films").first("id", "title", `length as ${lengthName}`);
  checkValue(`${scheme}: film.length`, film[lengthName], 117);
  checkValue(`${scheme}: its JSON field`, JSON.parse(JSON.stringify(film))[lengthName], 117);
  const titleName = IS_CONTROL ? "translated_title" : "title";
  const translated = await knex("films")
    .join("translations", "film_id", "films.id")
    .first("films.*", `translations.title as ${titleName}`);
  checkValue(`${scheme}: the overriding title`, translated[titleName], "Obcy");
  await knex.destroy();
}
reportVerdict(failures.length > 0, failures.join("; ") || "all values are correct");
