/** The signed-in user, and what the server told the page about its cluster. */

export interface Session {
  readonly token: string;
  readonly subject: string;
  /** The name that the token states, or else its subject. */
  readonly name: string;
  /** In Unix seconds. */
  readonly expiry: number;
  readonly admin: boolean;
  /** Used only to disable controls. The servers enforce the permissions. */
  mayWrite(board: string): boolean;
}

export function setting(name: string): string {
  return document.querySelector<HTMLMetaElement>(`meta[name="tessera-${name}"]`)?.content ?? "";
}

const urlsIn = (name: string) =>
  setting(name)
    .split(" ")
    .filter((word) => word.startsWith("http"));

/** Where the page came from, with a final slash. */
export const home = new URL(".", location.href).href;

export const servers = [...new Set([home.slice(0, -1), ...urlsIn("servers")])];

/** Set only on a page that comes from a server of `./tessera dev`. */
export const devControls: string | undefined = urlsIn("dev-controls")[0];

/**
 * Reads the roles in an identity provider's token. Only the servers know which claim holds them,
 * so every claim is considered here.
 */
function rightsByRoles(claims: unknown): { admin: boolean; write: string[] } {
  const words = JSON.stringify(claims).split(/[" ]/);
  const write = words.flatMap((word) => /^tessera:write:(.*)/.exec(word)?.[1] ?? []);
  return { admin: words.includes("tessera:admin"), write };
}

export function parseToken(token: string): Session | undefined {
  try {
    const base64 = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    const bytes = Uint8Array.from(atob(base64), (char) => char.charCodeAt(0));
    const claims = JSON.parse(new TextDecoder().decode(bytes));
    const { admin, write } = claims.iss === undefined ? claims : rightsByRoles(claims);
    const globs: RegExp[] = (write ?? []).map(
      (glob: string) => new RegExp(`^${glob.replace(/[^\w*]/g, "\\$&").replaceAll("*", ".*")}$`),
    );
    const mayWrite = (board: string) => admin || globs.some((glob) => glob.test(board));
    const subject = String(claims.sub);
    const name = (typeof claims.name === "string" && claims.name) || subject;
    return { token, subject, name, expiry: claims.exp, admin: admin === true, mayWrite };
  } catch {
    return undefined;
  }
}
