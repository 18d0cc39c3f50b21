// An OpenID provider on loopback. It prints its issuer, and again after each line of input, which gives it a new key.
// The line "keep" leaves the old keys published, and any other withdraws them.
import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { createInterface } from "node:readline";
import Provider from "oidc-provider";

let handle;
let keys = [];
const server = createServer((request, response) => handle(request, response)).listen(0, "127.0.0.1");
await once(server, "listening");
const issuer = `http://127.0.0.1:${server.address().port}`;

const claimsOf = (sub) => ({ email: `${sub}@hollin.example`, groups: sub === "visitor" ? ["canteen"] : ["canteen", "fitter"], depot: "york" });

function rotate(keep) {
  const key = generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ format: "jwk" });
  keys = keep ? [key, ...keys] : [key];
  handle = new Provider(issuer, {
    jwks: { keys },
    clients: [{ client_id: "depot", client_secret: "secret", redirect_uris: [`${issuer}/done`] }],
    claims: { openid: ["sub", "email", "groups", "depot"] },
    findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub, ...claimsOf(sub) }) }),
    extraTokenClaims: (_, token) => claimsOf(token.accountId),
    pkce: { required: () => false },
    features: {
      resourceIndicators: {
        useGrantedResource: () => true,
        getResourceServerInfo: (_, resource) => ({ scope: "records", audience: resource.slice("urn:".length), accessTokenFormat: "jwt" }),
      },
    },
  }).callback();
  process.stdout.write(`issuer ${issuer}\n`);
}

rotate(false);
for await (const line of createInterface({ input: process.stdin })) rotate(line === "keep");
process.exit();
