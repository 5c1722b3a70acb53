/** A server has answered, but not with what was asked for. */
export class HttpError extends Error {
  readonly status: number;

  constructor(status: number, message: string | undefined) {
    super(message ?? `HTTP status ${status}`);
    this.status = status;
  }
}

/** Returns the body of a successful response, or else throws the server's error message. */
export async function jsonOf<T>(pending: Promise<Response>): Promise<T> {
  const response = await pending.catch((cause) => {
    throw new Error("no answer came", { cause });
  });
  if (response.ok) return response.json();
  // A proxy's error page is not JSON.
  const body = await response.json().catch(() => undefined);
  throw new HttpError(response.status, body?.message);
}
