// The example's model: one I64 or F32 tensor of character counts, in a safetensors file.

import { randomBytes } from "node:crypto";
import { encodeBlocks, sampleBlocks } from "./rotation.js";

/**
 * Return a function from a sampling to the update for `texts`: element `codePoint % length` counts each character.
 * `bitCount` is that of the run's rotated uploads, or 0 without them.
 */
export function computeUpdate(modelData, texts, bitCount) {
  const headerBytes = Number(modelData.readBigUInt64LE(0));
  const { __metadata__, ...tensors } = JSON.parse(modelData.subarray(8, 8 + headerBytes));
  const [[name, tensor], ...otherTensors] = Object.entries(tensors);
  const ArrayType = { I64: BigInt64Array, F32: Float32Array }[tensor.dtype];
  if (!ArrayType || otherTensors.length > 0) {
    throw new Error(`this example trains one I64 or F32 tensor; the model has ${JSON.stringify(tensors)}`);
  }
  const counts = new ArrayType(tensor.shape.reduce((product, size) => product * size, 1));
  for (const text of texts) {
    for (const character of text) counts[character.codePointAt(0) % counts.length]++;
  }
  const isRotated = bitCount && tensor.dtype === "F32" && counts.length >= (tensor.shape.length > 1 ? 256 : 4096);
  const seed = randomBytes(16);
  const blocks = isRotated && encodeBlocks(name, counts, bitCount, seed);
  return (sampling) => {
    const metadata = { salt: randomBytes(16).toString("hex") };
    Object.assign(metadata, { sample_divisor: `${sampling[0]}`, sample_offset: `${sampling[1]}` });
    let data = new Uint8Array(counts.buffer);
    if (isRotated) {
      const sample = sampleBlocks(name, blocks, sampling);
      data = Buffer.concat(sample);
      metadata.rotation_seed = seed.toString("hex");
      tensors[name] = { dtype: `R${bitCount}`, shape: [sample.length], data_offsets: [0, data.length] };
    }
    const header = Buffer.from(JSON.stringify({ __metadata__: metadata, ...tensors }));
    const headerLength = Buffer.alloc(8);
    headerLength.writeBigUInt64LE(BigInt(header.length));
    return Buffer.concat([headerLength, header, data]);
  };
}
