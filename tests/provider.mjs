// A real OpenID Connect provider: `node provider.mjs PACKAGES HOST:PORT RS256|PS256|ES256|EdDSA`.
// Each start has a new signing key, and its login page takes any name.
import { generateKeyPairSync } from "node:crypto";
import { createRequire } from "node:module";

const [packages, address, alg] = process.argv.slice(2);
const { default: Provider } = await import(createRequire(`${packages}/`).resolve("oidc-provider"));
const kind = { ES256: "ec", EdDSA: "ed25519" }[alg] ?? "rsa";
const { privateKey } = generateKeyPairSync(kind, { modulusLength: 2048, namedCurve: "P-256" });
const profile = (sub) => ({ sub, email: `${sub}@acme.test`, groups: ["staff", "ml"] });
const client = {
  client_id: "quillpath",
  client_secret: "secret",
  token_endpoint_auth_method: "client_secret_post",
  id_token_signed_response_alg: alg,
  redirect_uris: [`http://${address}/done`],
};
const api = { scope: "chat", audience: "quillpath", accessTokenFormat: "jwt", jwt: { sign: { alg } } };
const [host, port] = address.split(":");

new Provider(`http://${address}`, {
  clients: [client],
  jwks: { keys: [privateKey.export({ format: "jwk" })] },
  claims: { openid: ["sub", "email", "groups"] },
  findAccount: (_, accountId) => ({ accountId, claims: () => profile(accountId) }),
  extraTokenClaims: (_, token) => profile(token.accountId),
  features: {
    resourceIndicators: {
      defaultResource: () => "urn:quillpath",
      useGrantedResource: () => true,
      getResourceServerInfo: () => api,
    },
  },
}).listen(port, host);
