// Finds what to highlight in a line: a guess, which never decides what is shown.

import { readings } from "./readings.js";

/** @typedef {(text: string) => [number, number][]} Finder gives places in order, which do not overlap */

const ADDRESS =
  /(?<![\da-z])(?:(?:[\da-f]{0,4}:){2,8}(?:\d{1,3}(?:\.\d{1,3}){3}|[\da-f]{1,5})?|\d{1,3}(?:\.\d{1,3}){3})(?![\da-z])/gi;
const IPV4_IN_IPV6 = 0xffffn << 32n;

/** As 128 bits, IPv4 being mapped. @param {string} text @returns {bigint | null} */
function address(text) {
  if (/^\d+(\.\d+){3}$/.test(text)) {
    const octets = text.split(".").map(Number);
    if (octets.some((octet) => octet > 255)) return null;
    return IPV4_IN_IPV6 | octets.reduce((bits, octet) => (bits << 8n) | BigInt(octet), 0n);
  }
  const url = `http://[${text}]/`;
  if (!/^[\da-f:.]+$/i.test(text) || !URL.canParse(url)) return null;
  const halves = new URL(url).hostname.slice(1, -1).split("::");
  const [head, tail = []] = halves.map((half) => half.split(":").filter(Boolean));
  const groups = [...head, ...Array(8 - head.length - tail.length).fill("0"), ...tail];
  return BigInt(`0x${groups.map((group) => group.padStart(4, "0")).join("")}`);
}

/** Tells the members of the address or network, if the word is one. @param {string} word */
function network(word) {
  const [, text = "", prefix] = word.match(/^([^/]+)(?:\/(\d{1,3}))?$/) ?? [];
  const first = address(text);
  if (first === null) return null;
  const hostBits = BigInt(prefix ? Math.max(0, (text.includes(":") ? 128 : 32) - Number(prefix)) : 0);
  return (/** @type {bigint} */ member) => member >> hostBits === first >> hostBits;
}

/** @param {string} text @param {((member: bigint) => boolean)[]} networks @returns {[number, number][]} */
function addressesIn(text, networks) {
  return [...text.matchAll(ADDRESS)].flatMap(({ 0: run, index }) => {
    // A run may have a stray colon or a port at an end, or end in an IPv4 address of its own.
    const readings = [run, run.replace(/^:(?!:)|(?<!:):$/g, ""), run.replace(/:\d+$/, "")];
    const whole = readings.find((reading) => address(reading) !== null);
    const beforeShortPort = whole?.match(/^(.*):[1-9]\d{1,3}$/)?.[1];
    const member = [whole, beforeShortPort, run.match(/\d+(\.\d+){3}$/)?.[0]].find((reading) => {
      const bits = address(reading ?? "");
      return bits !== null && networks.some((holds) => holds(bits));
    });
    const start = index + run.indexOf(member ?? "");
    return member ? [[start, start + member.length]] : [];
  });
}

/** @param {string} word */
function spellings(word) {
  if (/^[\da-f]{2}(:[\da-f]{2}){5}$/.test(word)) return word.replaceAll(":", "[:.-]?");
  return word.replace(/[\\^$.*+?()[\]{}|/]/g, "\\$&");
}

/** @param {string[]} sought what the query looks for @returns {Finder} */
export function highlights(sought) {
  const words = sought.filter((word) => word.length > 1);
  const networks = words.map(network).filter((holds) => holds !== null);
  const texts = words.filter((word) => !network(word));
  const pattern = new RegExp(texts.map(spellings).join("|") || "(?!)", "gi");
  /** @param {import("./readings.js").Reading} reading @returns {[number, number][]} */
  function placesIn({ text, written }) {
    const ofWords = [...text.matchAll(pattern)].map(({ 0: word, index }) => [index, index + word.length]);
    const places = [...ofWords, ...(networks.length ? addressesIn(text, networks) : [])];
    return places.map(([start, end]) => [written(start), written(end)]);
  }
  return (text) => {
    const places = [...readings(text)].flatMap(placesIn);
    let reached = 0;
    return places.sort(([a], [b]) => a - b).filter(([start, end]) => start >= reached && (reached = end));
  };
}
