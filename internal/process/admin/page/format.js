// Numbers as people read them. A missing number is a dash.

const orDash = format => n => Number.isFinite(n) ? format(n) : "–";
const threeDigits = n => String(Number(n.toPrecision(3)));

export const count = orDash(n => Math.round(n).toLocaleString("en"));
export const shortCount = orDash(n => n.toLocaleString("en", { notation: "compact" }));
export const millis = orDash(n => `${threeDigits(n)} ms`);

// Rounded down, so that 100% means all.
export const percent = (share, decimals = 0) =>
  orDash(s => `${Math.floor(s * 100 * 10 ** decimals + 1e-9) / 10 ** decimals}%`)(share);

export const bytes = orDash(n => {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  return `${threeDigits(n / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
});

export function duration(seconds) {
  for (const [unit, size] of Object.entries({ d: 86400, h: 3600, min: 60 })) {
    if (seconds >= 2 * size) return `${Math.floor(seconds / size)} ${unit}`;
  }
  return `${Math.ceil(seconds)} s`;
}

export const clock = unixSeconds => new Date(unixSeconds * 1000).toLocaleTimeString("en-GB");
