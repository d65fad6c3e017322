// An account's key that is made from a passkey, and so comes back on every device to which the passkey is synced.
//
// A passkey's own signatures are of no use to the ledger, since WebAuthn signs other bytes. But its PRF extension gives the
// same 32 secret bytes for the same input, and only to the passkey's own site. Those bytes are the seed.

import { demand, utf8 } from "./codec.js";
import { onlyFields } from "./fields.js";
import { PrivateKey } from "./keys.js";

const NO_PRF =
  "this browser or this passkey gives no secret, since it lacks the PRF extension; use another, or keep a key on paper";

const NO_BACKUP =
  "this passkey can never leave its device, so it would be lost with it; use one that is synced, or keep a key on paper";

/** In an authenticator's data, the flags follow the hash of the domain. */
const FLAGS_AT = 32;
const BACKUP_ELIGIBLE = 0x08;

export interface PasskeyOptions {
  /** The domain that the passkey belongs to, by default the page's own. Any page of that domain can ask for the key. */
  rpId?: string;
  signal?: AbortSignal;
}

const random = (bytes: number) => crypto.getRandomValues(new Uint8Array(bytes));
const extensions = () => ({ prf: { eval: { first: Uint8Array.from(utf8("quillway/passkey/v1")) } } });

export interface NewPasskeyOptions extends PasskeyOptions {
  name: string;
  /** Takes a passkey that can never leave its device, such as a security key. Whatever it alone guards is lost with that device. */
  deviceBound?: boolean;
}

/** Makes a new passkey under a name that its owner will recognise, and returns its key. It replaces no other passkey. */
export async function createPasskey(options: NewPasskeyOptions): Promise<PrivateKey> {
  onlyFields(options, "a new passkey", ["name", "rpId", "signal", "deviceBound"]);
  const { name, rpId, signal } = options;
  const credential = (await navigator.credentials.create({
    signal,
    publicKey: {
      rp: { id: rpId, name: rpId ?? location.hostname },
      user: { id: random(16), name, displayName: name },
      challenge: random(32), // nobody checks the passkey's own signature
      pubKeyCredParams: [-8, -7, -257].map((alg) => ({ type: "public-key", alg })),
      authenticatorSelection: { residentKey: "required", userVerification: "required" },
      extensions: extensions(),
    },
  })) as PublicKeyCredential;
  demand(credential.getClientExtensionResults().prf?.enabled, NO_PRF);
  const data = new Uint8Array((credential.response as AuthenticatorAttestationResponse).getAuthenticatorData());
  demand(options.deviceBound || data[FLAGS_AT]! & BACKUP_ELIGIBLE, NO_BACKUP);
  // The key is read as it will be on the next phone, since some authenticators answer otherwise while they create.
  return ask({ rpId, signal }, [{ type: "public-key", id: credential.rawId }]);
}

/** Asks the user to pick a passkey and unlock it, and returns its key. Drop the key as soon as it has signed. */
export async function openPasskey(options: PasskeyOptions = {}): Promise<PrivateKey> {
  onlyFields(options, "a passkey", ["rpId", "signal"]);
  return ask(options, []);
}

async function ask({ rpId, signal }: PasskeyOptions, allowCredentials: PublicKeyCredentialDescriptor[]) {
  // An authenticator keeps one secret for a user whom it has verified and another for one whom it has not.
  const credential = (await navigator.credentials.get({
    signal,
    publicKey: {
      rpId,
      allowCredentials,
      challenge: random(32),
      userVerification: "required",
      extensions: extensions(),
    },
  })) as PublicKeyCredential;
  const secret = credential.getClientExtensionResults().prf?.results?.first;
  demand(secret, NO_PRF);
  return new PrivateKey(new Uint8Array(secret as ArrayBuffer));
}
