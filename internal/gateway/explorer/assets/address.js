// Turns an account's 32 bytes, in hex, into its bech32m address, and back.

const ALPHABET = 'qpzry9x8gf2tvdw0s3jn54khce6mua7l';
const EXPANDED_PREFIX = [3, 3, 0, 17, 23]; // "qw", as the checksum covers it
const GENERATORS = [0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3];
const BECH32M = 0x2bc830a3;

const step = (sum, group) => GENERATORS.reduce((next, generator, i) => (sum >> (25 + i) & 1 ? next ^ generator : next), (sum & 0x1ffffff) << 5 ^ group);
const groupsOf = (value, bits) => value.toString(2).padStart(bits, '0').match(/.{5}/g).map(group => parseInt(group, 2));

export function addressOf(hex) {
  const groups = groupsOf(BigInt(`0x${hex}`) << 4n, 260);
  const checksum = [...EXPANDED_PREFIX, ...groups, 0, 0, 0, 0, 0, 0].reduce(step, 1) ^ BECH32M;
  return `qw1${[...groups, ...groupsOf(checksum, 30)].map(group => ALPHABET[group]).join('')}`;
}

// keyOf does not check the checksum.
export function keyOf(address) {
  const bits = [...address.slice('qw1'.length)].map(letter => ALPHABET.indexOf(letter).toString(2).padStart(5, '0')).join('');
  return BigInt(`0b${bits.slice(0, 256)}`).toString(16).padStart(64, '0');
}
