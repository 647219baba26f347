// Numbers, times and chain text as people read them.

const LOCALE = "en-GB";

/** @type {(number: number | bigint) => string} */
export const count = (number) => number.toLocaleString(LOCALE);

/** @type {(number: number, noun: string) => string} */
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

/** @type {(first: number, last: number) => string} */
export const span = (first, last) => (first === last ? count(first) : `${count(first)} – ${count(last)}`);

/** @type {(text: string) => string} */
export const capital = (text) => text.charAt(0).toUpperCase() + text.slice(1);

/** @type {(message: string) => string} */
export const sentence = (message) => capital(visible(message)).replace(/\.?$/, ".");

const DAY = new Intl.DateTimeFormat(LOCALE, { dateStyle: "medium", timeZone: "UTC" });
const CLOCK = new Intl.DateTimeFormat(LOCALE, { timeStyle: "medium", timeZone: "UTC" });

/** @type {(time: string | number) => string} */
export const day = (time) => DAY.format(new Date(time));

/** @type {(time: string | number) => string} */
export const clock = (time) => `${CLOCK.format(new Date(time))} UTC`;

/** @type {(time: string | number) => string} */
export const moment = (time) => `${day(time)}, ${clock(time)}`;

/** @type {(seconds: number) => string} */
export function duration(seconds) {
  if (seconds < 90) return plural(Math.ceil(seconds), "second");
  if (seconds >= 172800) return plural(Math.round(seconds / 86400), "day");
  return seconds < 5400 ? plural(Math.round(seconds / 60), "minute") : plural(Math.round(seconds / 3600), "hour");
}

/** @type {(bytes: number) => string} */
export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${(bytes / 1000 ** power).toFixed(power && 1)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

/**
 * An amount in whole tokens, with every digit: the part before the point, and the rest.
 * @type {(amount: string, decimals?: number) => [whole: string, fraction: string]}
 */
export function scaled(amount, decimals = 0) {
  const digits = amount.replace("-", "").padStart(decimals + 1, "0");
  const point = digits.length - decimals;
  const fraction = digits.slice(point).replace(/0+$/, "");
  return [(amount.startsWith("-") ? "-" : "") + count(BigInt(digits.slice(0, point))), fraction && `.${fraction}`];
}

const MONEY = new Intl.NumberFormat(LOCALE, {
  minimumFractionDigits: 2,
  maximumFractionDigits: 2,
  signDisplay: "negative",
});

/** @type {(decimal: string) => string} To two places, with no digit lost before those. */
export const money = (decimal) => MONEY.format(/** @type {`${number}`} */ (decimal));

/**
 * Spells out control and direction characters, with which chain text could hide or reorder what stands beside it.
 * @type {(text: string) => string}
 */
export const visible = (text) =>
  text.replace(/(?!\n)[\p{Cc}\p{Cf}]/gu, (mark) => `\\u{${mark.codePointAt(0)?.toString(16)}}`);

export const byName = new Intl.Collator(LOCALE, { numeric: true }).compare;
