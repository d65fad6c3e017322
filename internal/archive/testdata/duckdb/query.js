// Runs the SQL on standard input in DuckDB, in the current folder, and prints the rows as JSON.
import { readFileSync } from "node:fs";

import { DuckDBConnection } from "@duckdb/node-api";

const connection = await DuckDBConnection.create();
const result = await connection.runAndReadAll(readFileSync(0, "utf8"));
console.log(JSON.stringify(result.getRowObjectsJson()));
