// The example's model: one int64 tensor of character counts, in a safetensors file.

import { randomBytes } from "node:crypto";

/** Return the update for `texts`: element `codePoint % length` counts each character. */
export function computeUpdate(modelData, texts) {
  const headerBytes = Number(modelData.readBigUInt64LE(0));
  const { __metadata__, ...tensors } = JSON.parse(modelData.subarray(8, 8 + headerBytes));
  const [tensor, ...otherTensors] = Object.values(tensors);
  if (tensor.dtype !== "I64" || otherTensors.length > 0) {
    throw new Error(`this example trains one I64 tensor; the model has ${JSON.stringify(tensors)}`);
  }
  const counts = new BigInt64Array(tensor.shape.reduce((product, size) => product * size, 1));
  for (const text of texts) {
    for (const character of text) counts[character.codePointAt(0) % counts.length]++;
  }
  const header = Buffer.from(JSON.stringify({ __metadata__: { salt: randomBytes(16).toString("hex") }, ...tensors }));
  const headerLength = Buffer.alloc(8);
  headerLength.writeBigUInt64LE(BigInt(header.length));
  return Buffer.concat([headerLength, header, new Uint8Array(counts.buffer)]);
}
