// From a text to its tag and shard, for the ristretto255 scheme.

import { createCipheriv, hash, randomInt } from "node:crypto";
import { pippenger } from "@noble/curves/abstract/curve.js";
import { ristretto255, ristretto255_oprf } from "@noble/curves/ed25519.js";

const TEST_RECORD = "Bodega test record: a\u{10EFD}\u0301 \u212B q\u0307\u0323 \u1112\u1161\u11AB";
const WHITE_SPACE =
  " \t\n\v\f\r\x85\xA0\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u2009\u200A" +
  "\u2028\u2029\u202F\u205F\u3000";
const WHITE_SPACE_RUN = new RegExp(`[${WHITE_SPACE}]+`, "g");
const WHITE_SPACE_TEST_RECORD = `${WHITE_SPACE}\uFEFF${TEST_RECORD}\r\na\rb${WHITE_SPACE}c\x1F${WHITE_SPACE}`;
const TAG_BYTES = 16;
const ELEMENT_BYTES = 32;
const BATCH_SIZE = 256;
const UNASSIGNED_CHARACTER = /[\p{Unassigned}--\p{Noncharacter_Code_Point}]/v;
const { oprf } = ristretto255_oprf;
const { Point } = ristretto255;

/** Return the form of `text` that is tagged, or throw if this runtime's NFC might differ from the run's. */
export function normalizeText(text, tagManifest) {
  const runtimeVersion = parseFloat(process.versions.unicode);
  const runVersion = parseFloat(tagManifest.unicode_version);
  const versions = `Node.js has Unicode ${process.versions.unicode}, the run ${tagManifest.unicode_version}`;
  if (!text.isWellFormed()) throw new Error("the text has an unpaired surrogate");
  if (runtimeVersion > runVersion) throw new Error(`${versions}: use an older Node.js`);
  if (runtimeVersion < runVersion && UNASSIGNED_CHARACTER.test(text)) {
    throw new Error(`the text has an unassigned character, and ${versions}`);
  }
  const composed = text.normalize("NFC");
  switch (getNormalization(tagManifest)) {
    case "exact":
      return composed;
    case "lines":
      return trimWhiteSpace(composed.replace(/\r\n?/g, "\n"));
    case "whitespace":
      return trimWhiteSpace(composed.replace(WHITE_SPACE_RUN, " "));
    default:
      throw new Error(`manifest.tags.normalization is "${tagManifest.normalization}", which is unknown`);
  }
}

/** Return the text that is tagged for a record's field. Identity version 4 removes its leading U+FEFF. */
export function normalizeField(text, tagManifest) {
  const identityVersion = Number(tagManifest.unicode_version.split("+identity.")[1] ?? 1);
  if (identityVersion > 5) throw new Error(`the run's identity version ${identityVersion} is unknown`);
  let normalized = normalizeText(text, tagManifest);
  while (identityVersion === 4 && normalized.startsWith("\uFEFF")) {
    normalized = normalizeText(normalized.replace(/^\uFEFF+/, ""), tagManifest);
  }
  return normalized;
}

function getNormalization(tagManifest) {
  return tagManifest.normalization ?? "exact";
}

/** `String.prototype.trim` removes U+FEFF and keeps U+0085, unlike the protocol. */
function trimWhiteSpace(text) {
  let start = 0;
  let end = text.length;
  while (start < end && WHITE_SPACE.includes(text[start])) start++;
  while (start < end && WHITE_SPACE.includes(text[end - 1])) end--;
  return text.slice(start, end);
}

/** Return the tag of each normalized text. */
export async function computeTags(router, tagManifest, texts) {
  if (tagManifest.scheme !== "ristretto255") {
    throw new Error(`manifest.tags.scheme is "${tagManifest.scheme}"; this client supports only "ristretto255"`);
  }
  const testRecord = getNormalization(tagManifest) === "exact" ? TEST_RECORD : WHITE_SPACE_TEST_RECORD;
  const testText = normalizeText(testRecord, tagManifest);
  const tags = [];
  for (let start = 0; start < texts.length; start += BATCH_SIZE) {
    const batchTags = await evaluateBatch(router, tagManifest, [...texts.slice(start, start + BATCH_SIZE), testText]);
    if (!batchTags.pop().equals(Buffer.from(tagManifest.test_tag, "base64"))) {
      throw new Error("the test record's tag differs from manifest.tags.test_tag: this client normalizes or hashes differently");
    }
    tags.push(...batchTags);
  }
  return tags;
}

export function computeShard(tag, shardCount) {
  return Math.floor((tag.readUInt32LE(12) * shardCount) / 2 ** 32);
}

async function evaluateBatch(router, tagManifest, texts) {
  const inputs = texts.map((text) => hash("sha256", text, "buffer"));
  const blindings = inputs.map((input) => oprf.blind(input));
  const answers = await evaluateElements(router, tagManifest, blindings.map(({ blinded }) => blinded));
  const cipher = createCipheriv("aes-128-ecb", Buffer.from(tagManifest.run_salt, "base64"), null);
  return inputs.map((input, index) => {
    const recordKey = oprf.finalize(input, blindings[index].blind, answers[index]).subarray(0, TAG_BYTES);
    return cipher.update(recordKey).map((byte, byteIndex) => byte ^ recordKey[byteIndex]);
  });
}

/**
 * Return the key service's answer to each element, or throw if one is wrong. The check element is a linear
 * combination of the others, with secret coefficients, plus a secret multiple of the generator.
 */
async function evaluateElements(router, tagManifest, blindedElements) {
  const coefficients = blindedElements.map(() => BigInt(randomInt(2 ** 32)));
  const blind = Point.Fn.fromBytes(oprf.generateKeyPair().secretKey);
  const combineElements = (elements, base) =>
    pippenger(Point, elements.map((element) => Point.fromBytes(element)), coefficients).add(base.multiply(blind)).toBytes();
  const elements = Buffer.concat([...blindedElements, combineElements(blindedElements, Point.BASE)]);
  const evaluated = await router.callKeyService({ type: "EvaluateElements", elements });
  const answers = blindedElements.map((_, index) => evaluated.subarray(index * ELEMENT_BYTES, (index + 1) * ELEMENT_BYTES));
  const expectedElement = combineElements(answers, Point.fromBytes(Buffer.from(tagManifest.public_key, "base64")));
  if (Buffer.compare(evaluated.subarray(answers.length * ELEMENT_BYTES), expectedElement) !== 0) {
    throw new Error("the key service's check element does not match its other elements and manifest.tags.public_key");
  }
  return answers;
}
