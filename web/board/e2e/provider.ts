/** A real OpenID Connect provider, with rotating refresh tokens and short-lived access tokens. */

import { generateKeyPairSync, type KeyObject } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import Provider from "oidc-provider";

export const CLIENT = "tessera-page";

/** The users by subject. Subjects are opaque, as a real provider's are. */
const USERS: Record<string, { name: string; roles: string[] }> = {
  "00u1f3a9": { name: "Ines de Vries", roles: ["tessera:write:*"] },
  "00u7c2e4": { name: "Omar Søndergård", roles: ["tessera:admin"] },
};

/** Omar's tokens must be renewed in their last quarter, even on a busy machine. */
const tokenSeconds = (subject: string) => (USERS[subject]?.name.startsWith("Omar") ? 10 : 5);

const AUDIENCE = "urn:tessera";

/** Starts the provider. It signs users in once `admit` has told it the page's origin. */
export async function startProvider() {
  const server = createServer().listen(0, "127.0.0.1");
  server.keepAliveTimeout = 0; // Or it might close an idle connection just as a test reuses it.
  await once(server, "listening");
  // The page is on 127.0.0.1, so this is another site, as a real provider is.
  const issuer = `http://localhost:${(server.address() as AddressInfo).port}`;
  const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
  function admit(origin: string) {
    const provider = providerFor(issuer, origin, privateKey);
    const protocol = provider.callback();
    server
      .removeAllListeners("request")
      .on("request", (request, response) =>
        request.url?.startsWith("/interaction/")
          ? logIn(provider, request, response)
          : protocol(request, response),
      );
  }
  admit("http://127.0.0.1"); // The servers fetch its keys as they start.
  return {
    issuer,
    admit,
    environment: {
      TESSERA_JWKS: `${issuer}/jwks`,
      TESSERA_TOKEN_ISSUER: issuer,
      TESSERA_TOKEN_AUDIENCE: AUDIENCE,
      TESSERA_SIGN_IN_CLIENT: CLIENT,
    },
    close: () => server.close().closeAllConnections(),
  };
}

function providerFor(issuer: string, origin: string, privateKey: KeyObject): Provider {
  const hour = 3600;
  return new Provider(issuer, {
    clients: [
      {
        client_id: CLIENT,
        token_endpoint_auth_method: "none",
        grant_types: ["authorization_code", "refresh_token"],
        redirect_uris: [`${origin}/`],
        post_logout_redirect_uris: [`${origin}/`],
      },
    ],
    jwks: { keys: [privateKey.export({ format: "jwk" })] },
    cookies: { keys: ["only for tests"] },
    pkce: { required: () => true },
    ttl: {
      AccessToken: (_, token) => tokenSeconds(token.accountId),
      Grant: hour,
      IdToken: hour,
      Interaction: hour,
      RefreshToken: hour,
      Session: hour,
    },
    claims: { profile: ["name"] },
    clientBasedCORS: (_, from) => from === origin,
    findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub }) }),
    extraTokenClaims: (_, token) => USERS["accountId" in token ? token.accountId : ""],
    issueRefreshToken: () => true,
    rotateRefreshToken: true,
    features: {
      devInteractions: { enabled: false }, // Its pages load a font from the internet.
      revocation: { enabled: true },
      resourceIndicators: {
        defaultResource: () => AUDIENCE,
        useGrantedResource: () => true,
        getResourceServerInfo: () => ({ scope: "", accessTokenFormat: "jwt" }),
      },
      rpInitiatedLogout: {
        logoutSource(context, form) {
          context.body = `${form}<button form="op.logoutForm" name="logout" value="yes">Log out</button>`;
        },
      },
    },
  });
}

/** The provider's login page has one link for each user. A user who is logged in is not asked. */
async function logIn(provider: Provider, request: IncomingMessage, response: ServerResponse) {
  const { session } = await provider.interactionDetails(request, response);
  const accountId = session?.accountId ?? request.url?.split("?as=")[1];
  if (accountId === undefined) {
    const links = Object.entries(USERS).map(
      ([sub, { name }]) => `<p><a href="?as=${sub}">${name}</a>`,
    );
    response.setHeader("content-type", "text/html; charset=utf-8").end(links.join(""));
    return;
  }
  const grant = new provider.Grant({ accountId, clientId: CLIENT });
  grant.addOIDCScope("openid profile");
  await provider.interactionFinished(request, response, {
    login: { accountId },
    consent: { grantId: await grant.save() },
  });
}
