// Seeded random inputs of SQL functions. SEED selects other ones.
const SEED = Number(process.env.SEED ?? 1);
const EDGE_ELEMENTS = [0, "-0", 65504, 65520, 1e38, "1e999", 6e-8, 3e-8, 6.1e-5, 1e-45, 2049, 2051];

export class Generator {
  state = SEED;

  drawFraction() {
    this.state = (Math.imul(this.state, 1664525) + 1013904223) >>> 0;
    return this.state / 2 ** 32;
  }
  drawInteger(limit) {
    return Math.floor(this.drawFraction() * limit);
  }
  drawItem(items) {
    return items[this.drawInteger(items.length)];
  }
  drawText(parts, maxCount) {
    const length = this.drawInteger(maxCount + 1);
    return Array.from({ length }, () => this.drawItem(parts)).join("");
  }
  drawVector(length, drawElement = () => 2 * this.drawFraction() - 1) {
    return `[${Array.from({ length }, drawElement)}]`;
  }
  drawWideElement() {
    if (this.drawInteger(8) === 0) return this.drawItem(EDGE_ELEMENTS);
    return (this.drawFraction() - 0.5) * 10 ** (this.drawInteger(14) - 8);
  }
}
