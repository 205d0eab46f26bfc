// Downloads a model version as a difference from an anchor, which this process keeps in memory.

import { createBlockDecoder } from "./rotation.js";

const BLOCK_SIZE = 256;
const PREFIX_BYTES = 8; // An anchor slice's index, or a difference's seed.
const SEGMENT_HEADER_BYTES = 8;
const SegmentType = { bytes: 0, f32: 1, bf16: 2, f16: 3 };
const BF16 = { fractionBits: 7, minExponent: -126, maxFiniteBits: 0x7f7f };
const F16 = { fractionBits: 10, minExponent: -14, maxFiniteBits: 0x7bff };
const floatBits = new DataView(new ArrayBuffer(4));

function widenValue(bits, { fractionBits, minExponent }) {
  const shift = Math.max(((bits & 0x7fff) >> fractionBits) - 1, 0);
  const magnitude = ((bits & 0x7fff) - (shift << fractionBits)) * 2 ** (minExponent + shift - fractionBits);
  return bits & 0x8000 ? -magnitude : magnitude;
}

/** Return the bits of the finite 16-bit value that is nearest to the F32 `value`, with ties to even. */
function narrowValue(value, { fractionBits, minExponent, maxFiniteBits }) {
  floatBits.setFloat32(0, value);
  const highBits = floatBits.getUint16(0);
  const shift = Math.max(((highBits >> 7) & 0xff) - 127 - minExponent, 0);
  const significand = Math.abs(value) * 2 ** (fractionBits - minExponent - shift);
  const rounded = significand + 2 ** 52 - 2 ** 52;
  return (highBits & 0x8000) | Math.min((shift << fractionBits) + rounded, maxFiniteBits);
}

/** Return the output of each segment of a step or of a version's difference. */
export function decodeSegments(anchor, difference) {
  const decodeNextBlock = createBlockDecoder(difference.subarray(0, PREFIX_BYTES));
  const outputs = [];
  let offset = PREFIX_BYTES;
  const takeBytes = (byteCount) => difference.subarray(offset, (offset += byteCount));
  for (let anchorOffset = PREFIX_BYTES; offset < difference.length; ) {
    const header = takeBytes(SEGMENT_HEADER_BYTES);
    const [type, bitCount, count] = [header[0], header[1], header.readUInt32LE(4)];
    const byteCount = count * [1, 4, 2, 2][type];
    const output = bitCount ? Buffer.alloc(byteCount) : takeBytes(byteCount);
    const format = type === SegmentType.f16 ? F16 : BF16;
    for (let index = 0, block; bitCount && index < count; index++) {
      if (index % BLOCK_SIZE === 0) block = decodeNextBlock(takeBytes(4 + (bitCount * BLOCK_SIZE) / 8), bitCount);
      const base = widenValue(anchor.readUInt16LE(anchorOffset + 2 * index), format);
      const value = Math.fround(base + block[index % BLOCK_SIZE]);
      if (type === SegmentType.f32) output.writeFloatLE(value, 4 * index);
      else output.writeUInt16LE(narrowValue(value, format), 2 * index);
    }
    if (type !== SegmentType.bytes) anchorOffset += 2 * count;
    outputs.push(output);
  }
  return outputs;
}

export class AnchorCache {
  #slices = []; // Of `{ digest, data }`.
  #downloadSlice;
  #hasDigest;

  constructor(downloadSlice, hasDigest) {
    this.#downloadSlice = downloadSlice;
    this.#hasDigest = hasDigest;
  }

  /** Return the safetensors file of `model`, which has an anchor. */
  async downloadVersion(router, model) {
    const parts = [];
    for (const [index, slice] of model.differences.entries()) {
      const difference = await this.#downloadSlice(router, "difference", model.version, slice);
      parts.push(...decodeSegments(await this.#advanceSlice(router, model.anchor, index), difference));
    }
    return Buffer.concat(parts);
  }

  async #advanceSlice(router, anchor, index) {
    const [expectedDigest] = anchor.slices[index];
    let { digest, data } = this.#slices[index] ?? {};
    if (digest?.equals(expectedDigest)) return data;
    const firstStep = anchor.steps.findLastIndex((step) => digest?.equals(step.base_digests[index]));
    if (firstStep >= 0) data = await this.#applySteps(router, data, anchor.steps.slice(firstStep), index);
    if (firstStep < 0 || !this.#hasDigest(data, expectedDigest)) {
      const stored = anchor.base ?? anchor; // No store has the slices of a logged anchor.
      data = await this.#downloadSlice(router, "anchor", stored.version, stored.slices[index]);
      const laterSteps = anchor.steps.filter((step) => step.version > stored.version);
      data = await this.#applySteps(router, data, laterSteps, index);
    }
    this.#slices[index] = { digest: Buffer.from(expectedDigest), data };
    return data;
  }

  async #applySteps(router, data, steps, index) {
    for (const step of steps) {
      const difference = await this.#downloadSlice(router, "step", step.version, step.slices[index]);
      data = Buffer.concat([data.subarray(0, PREFIX_BYTES), ...decodeSegments(data, difference)]);
    }
    return data;
  }
}
