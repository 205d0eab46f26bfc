// Encodes and decodes the rotated blocks of docs/protocol.md.

import { createHash } from "node:crypto";

const BLOCK_SIZE = 256;
const PLANE_BYTES = 32;
const SIGN_PERIOD = 1021;
const SHIFT_PERIOD = 1021;
const QUANTIZER_STEPS = { 1: 1.596, 2: 0.9957, 3: 0.586, 4: 0.3352 };

function computeCrc32(text) {
  let crc = ~0;
  for (const byte of Buffer.from(text)) {
    crc ^= byte;
    for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0xedb88320 : 0);
  }
  return ~crc >>> 0;
}

function deriveSigns(seed) {
  return createHash("shake128", { outputLength: (1 + SIGN_PERIOD) * PLANE_BYTES }).update(seed).digest();
}

function getOuterSigns(signs, blockNumber) {
  return signs.subarray((1 + (blockNumber % SIGN_PERIOD)) * PLANE_BYTES);
}

/** Return -1 if bit `index` of `plane` is set, and otherwise 1. */
function getSign(plane, index) {
  return (plane[index >> 3] >> (index & 7)) & 1 ? -1 : 1;
}

/** Multiply `values` in place by the signs in `plane`, if any, and then by the Hadamard matrix. */
function rotateValues(values, plane) {
  for (let index = 0; plane && index < BLOCK_SIZE; index++) values[index] *= getSign(plane, index);
  for (let stride = 1; stride < BLOCK_SIZE; stride *= 2) {
    for (let index = 0; index < BLOCK_SIZE; index++) {
      if (index & stride) continue;
      const other = values[index + stride];
      values[index + stride] = values[index] - other;
      values[index] += other;
    }
  }
}

/** Return a function that decodes the blocks of one sequence, in order, each to a Float32Array. */
export function createBlockDecoder(seed) {
  const signs = deriveSigns(seed);
  let blockNumber = 0;
  return (block, bitCount) => {
    const values = new Float32Array(BLOCK_SIZE);
    const scale = block.readFloatLE(0);
    const mask = scale < 0 ? block.subarray(4 + (bitCount - 1) * PLANE_BYTES) : null;
    for (let plane = 0; plane < (mask ? bitCount - 1 : bitCount); plane++) {
      const bits = block.subarray(4 + plane * PLANE_BYTES);
      for (let index = 0; index < BLOCK_SIZE; index++) values[index] -= getSign(bits, index) << plane;
    }
    rotateValues(values);
    rotateValues(values, signs);
    const outerSigns = getOuterSigns(signs, blockNumber++);
    return values.map((value, index) =>
      mask && getSign(mask, index) > 0 ? 0 : getSign(outerSigns, index) * value * Math.abs(scale) + 0,
    );
  };
}

/** Return one Buffer per block of `delta`, which is the flattened change of tensor `name`. */
export function encodeBlocks(name, delta, bitCount, seed) {
  const signs = deriveSigns(seed);
  const firstBlockNumber = computeCrc32(name);
  return Array.from({ length: Math.ceil(delta.length / BLOCK_SIZE) }, (_, blockIndex) => {
    const block = Buffer.alloc(4 + bitCount * PLANE_BYTES);
    const values = new Float64Array(BLOCK_SIZE);
    const changes = delta.subarray(blockIndex * BLOCK_SIZE, (blockIndex + 1) * BLOCK_SIZE);
    const isMasked = bitCount > 1 && changes.includes(0);
    const codeBitCount = isMasked ? bitCount - 1 : bitCount;
    values.set(changes);
    const norm = Math.hypot(...values);
    if (norm === 0) return block;
    rotateValues(values, getOuterSigns(signs, firstBlockNumber + blockIndex));
    rotateValues(values, signs);
    const step = QUANTIZER_STEPS[codeBitCount] * norm * Math.sqrt(BLOCK_SIZE); // The rotation multiplies norms by 256.
    const codeCount = 2 ** codeBitCount;
    let product = 0;
    for (const [index, value] of values.entries()) {
      const code = Math.min(Math.max(Math.floor(value / step) + codeCount / 2, 0), codeCount - 1);
      product += (2 * code + 1 - codeCount) * value;
      const bits = isMasked && changes[index] ? code | codeCount : code;
      for (let plane = 0; plane < bitCount; plane++) {
        block[4 + plane * PLANE_BYTES + (index >> 3)] |= ((bits >> plane) & 1) << (index & 7);
      }
    }
    const scale = norm ** 2 / product;
    block.writeFloatLE(scale < 2 ** -126 ? 0 : isMasked ? -scale : scale);
    return block;
  });
}

/** Return one of each `divisor` consecutive `blocks` of tensor `name`, with its scale multiplied by `divisor`. */
export function sampleBlocks(name, blocks, [divisor, offset]) {
  const shifts = createHash("shake128", { outputLength: SHIFT_PERIOD }).update("sampled-uploads").digest();
  const firstBlockNumber = computeCrc32(name);
  return Array.from({ length: Math.ceil(blocks.length / divisor) }, (_, group) => {
    const index = group * divisor + ((offset + shifts[(firstBlockNumber + group) % SHIFT_PERIOD]) % divisor);
    const block = Buffer.alloc(blocks[0].length);
    blocks[index]?.copy(block);
    block.writeFloatLE(block.readFloatLE(0) * divisor);
    return block;
  });
}
