// A firm's identity provider: the real `oidc-provider` on loopback, with a page on which anyone types who they are.

import { generateKeyPairSync, randomUUID, sign } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import Provider from "oidc-provider";

export const AUDIENCE = "urn:ledgerproof";
export const CLIENT = { client_id: "ledgerproof", client_secret: "with: signs & 100% +" };
const PROGRAM = { client_id: "nightly", client_secret: "of the program" };

const PAGE = `<form><label>Account <input name="account"></label><button>Continue</button></form>`;
const KINDS = ["AccessToken", "ClientCredentials", "Grant", "IdToken", "Interaction", "RefreshToken", "Session"];

const newKey = () => ({ kid: randomUUID(), ...generateKeyPairSync("rsa", { modulusLength: 2048 }) });

/** @typedef {Map<string, { groups: string[], email?: string, email_verified?: boolean, onAsking?: () => unknown }>} People */

/** @type {(people: People, redirect: string, key: ReturnType<typeof newKey>) => import("oidc-provider").Configuration} */
const configuration = (people, redirect, { kid, privateKey }) => ({
  clients: [
    {
      ...CLIENT,
      // Such a client may use any port on loopback.
      application_type: "native",
      grant_types: ["authorization_code", "refresh_token"],
      redirect_uris: [redirect, "http://127.0.0.1/callback"],
    },
    {
      ...PROGRAM,
      grant_types: ["client_credentials"],
      response_types: [],
      token_endpoint_auth_method: "client_secret_post",
    },
  ],
  jwks: { keys: [{ ...privateKey.export({ format: "jwk" }), kid }] },
  claims: { email: ["email", "email_verified"], profile: ["groups"] },
  cookies: { keys: ["for the tests"] },
  ttl: Object.fromEntries(KINDS.map((kind) => [kind, 3600])),
  rotateRefreshToken: true,
  // Each is then long enough for the cluster to keep it in the archive.
  formats: { bitsOfOpaqueRandomness: (_context, token) => (token.kind === "RefreshToken" ? 30_000 : 256) },
  async findAccount(_context, sub) {
    await people.get(sub)?.onAsking?.();
    const claims = () => ({ sub, email: `${sub}@firm.example`, email_verified: true, ...people.get(sub) });
    return people.get(sub) && { accountId: sub, claims };
  },
  extraTokenClaims: () => ({ groups: ["north", ...Array.from({ length: 250 }, () => randomUUID())] }),
  features: {
    devInteractions: { enabled: false },
    clientCredentials: { enabled: true },
    resourceIndicators: {
      getResourceServerInfo: (_context, audience) => ({ scope: "", audience, accessTokenFormat: "jwt" }),
    },
  },
});

/** @type {(provider: Provider, ...call: Parameters<import("node:http").RequestListener>) => Promise<unknown>} */
async function interact(provider, request, response) {
  const accountId = new URLSearchParams(request.url?.split("?")[1]).get("account");
  if (!accountId) return response.setHeader("content-type", "text/html").end(PAGE);
  const { params } = await provider.interactionDetails(request, response);
  const grant = new provider.Grant({ accountId, clientId: CLIENT.client_id });
  grant.addOIDCScope(String(params.scope));
  const result = { login: { accountId }, consent: { grantId: await grant.save() } };
  return provider.interactionFinished(request, response, result);
}

/** @param {string} redirect The console's address. */
export async function startProvider(redirect) {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const issuer = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
  /** @type {People} */
  const people = new Map();
  let key = newKey();
  let provider = new Provider(issuer, configuration(people, redirect, key));
  const firm = {
    issuer,
    people,
    isDown: false,
    /** Whether each idle connection times out just as it is used again. */
    dropsIdleConnections: false,
    stop: () => server.close().closeAllConnections(),
    replaceKey() {
      provider = new Provider(issuer, configuration(people, redirect, (key = newKey())));
    },
    /** @returns {Promise<string>} A program's access token. */
    async accessToken(resource = AUDIENCE) {
      const body = new URLSearchParams({ ...PROGRAM, grant_type: "client_credentials", resource });
      return (await (await fetch(`${issuer}/token`, { method: "POST", body })).json()).access_token;
    },
    /** @param {object} claims Any, such as the provider would never sign. */
    signed(claims, { alg = "RS256", isForeign = false } = {}) {
      const parts = [{ alg, kid: key.kid }, claims].map((part) =>
        Buffer.from(JSON.stringify(part)).toString("base64url"),
      );
      const signature = sign("sha256", Buffer.from(parts.join(".")), (isForeign ? newKey() : key).privateKey);
      return [...parts, signature.toString("base64url")].join(".");
    },
  };
  const used = new WeakSet();
  server.on("request", (request, response) => {
    if (firm.dropsIdleConnections && used.has(request.socket)) return void request.socket.resetAndDestroy();
    used.add(request.socket);
    // As a gateway answers when nothing is behind it.
    if (firm.isDown) response.writeHead(404).end('{"error": "Not Found"}');
    else if (request.url?.startsWith("/interaction/")) interact(provider, request, response);
    else provider.callback()(request, response);
  });
  return firm;
}
