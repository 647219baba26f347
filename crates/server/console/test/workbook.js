// Writes a plain .xlsx workbook. Python's standard library packs it.

import { execFileSync } from "node:child_process";
import { mkdirSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";

const KINDS = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";

/** @type {(kind: string, targets: string[]) => string} */
function relationships(kind, targets) {
  const each = targets.map((target, nth) => `<Relationship Id="r${nth}" Type="${KINDS}/${kind}" Target="${target}"/>`);
  return `<Relationships>${each.join("")}</Relationships>`;
}

/** @type {(rows: (string | number)[][]) => string} */
function worksheet(rows) {
  const cell = (/** @type {string | number} */ value) =>
    typeof value === "number" ? `<c><v>${value}</v></c>` : `<c t="inlineStr"><is><t>${value}</t></is></c>`;
  const each = rows.map((row) => `<row>${row.map(cell).join("")}</row>`);
  return `<worksheet><sheetData>${each.join("")}</sheetData></worksheet>`;
}

/** @type {(path: string, sheets: Record<string, (string | number)[][]>) => string} */
export function writeWorkbook(path, sheets) {
  const names = Object.keys(sheets);
  const files = names.map((name) => `worksheets/${name}.xml`);
  const listed = names.map((name, nth) => `<sheet name="${name}" sheetId="${nth + 1}" r:id="r${nth}"/>`);
  const parts = [
    ["_rels/.rels", relationships("officeDocument", ["xl/workbook.xml"])],
    ["xl/workbook.xml", `<workbook xmlns:r="${KINDS}"><sheets>${listed.join("")}</sheets></workbook>`],
    ["xl/_rels/workbook.xml.rels", relationships("worksheet", files)],
    ...names.map((name, nth) => [`xl/${files[nth]}`, worksheet(sheets[name])]),
  ];
  const folder = `${path}.parts`;
  for (const [name, xml] of parts) {
    mkdirSync(dirname(join(folder, name)), { recursive: true });
    writeFileSync(join(folder, name), xml);
  }
  execFileSync("python3", ["-m", "zipfile", "--create", path, "_rels", "xl"], { cwd: folder });
  return path;
}
