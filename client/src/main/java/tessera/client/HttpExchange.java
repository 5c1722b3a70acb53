package tessera.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * One attempt at an HTTP request. It may take any time, and is given up only when no bytes move.
 * Its callbacks run on the session's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure becomes the answer.
final class HttpExchange {
  /** Servers answer within 5 s. */
  private static final long SILENCE_MILLIS = 6_000;

  /** The end of an upload leaves the socket's buffer unseen, at a byte a millisecond or more. */
  private static final long MAX_UNSEEN_UPLOAD_MILLIS = 60_000;

  /** An upload's first piece is taken whether or not the server listens. */
  private static final int FIRST_PIECE_BYTES = 16 << 10;

  private final LoopEnvironment environment;
  private final URI url;
  private final Runnable onProgress;
  private final Consumer<ServerMessage> onAnswer;
  private final ByteArrayOutputStream download = new ByteArrayOutputStream();
  private final CompletableFuture<HttpResponse<Void>> response;
  private final long silenceMillis;
  private Future<?> timer;
  private long movedNanos;
  private boolean isOver;

  HttpExchange(
      LoopEnvironment environment,
      String method,
      URI url,
      String body,
      Runnable onProgress,
      Consumer<ServerMessage> onAnswer) {
    this.environment = environment;
    this.url = url;
    this.onProgress = onProgress;
    this.onAnswer = onAnswer;
    this.silenceMillis = SILENCE_MILLIS + Math.min(body.length(), MAX_UNSEEN_UPLOAD_MILLIS);
    this.movedNanos = environment.nanos();
    Transport transport = environment.transport();
    HttpRequest request =
        HttpRequest.newBuilder(url)
            .method(method, upload(body.getBytes(UTF_8)))
            .header("Authorization", "Bearer " + transport.currentToken())
            .build();
    this.response =
        transport
            .http()
            .client()
            .sendAsync(
                request, BodyHandlers.ofByteArrayConsumer(it -> it.ifPresent(this::onDownloaded)));
    response
        .thenApply(this::answerIn)
        .exceptionally(failure -> noAnswer(failure.toString()))
        .thenAccept(answer -> environment.loop().execute(() -> end(answer)));
    this.timer = environment.loop().schedule(this::checkSilence, silenceMillis, MILLISECONDS);
  }

  /** Closes its connection, or an abandoned download would take bandwidth from the next attempt. */
  void cancel() {
    isOver = true;
    timer.cancel(false);
    response.cancel(true);
  }

  private BodyPublisher upload(byte[] body) {
    return body.length <= FIRST_PIECE_BYTES
        ? BodyPublishers.ofByteArray(body)
        : BodyPublishers.fromPublisher(
            BodyPublishers.ofInputStream(() -> new Upload(body)), body.length);
  }

  private final class Upload extends ByteArrayInputStream {
    Upload(byte[] body) {
      super(body);
    }

    @Override
    public synchronized int read(byte[] into, int offset, int length) {
      onBytesMoved();
      return super.read(into, offset, length);
    }
  }

  private void onDownloaded(byte[] piece) {
    download.writeBytes(piece);
    onBytesMoved();
  }

  private void onBytesMoved() {
    environment
        .loop()
        .execute(
            () -> {
              movedNanos = environment.nanos();
              onProgress.run();
            });
  }

  private void checkSilence() {
    long leftMillis = silenceMillis - NANOSECONDS.toMillis(environment.nanos() - movedNanos);
    if (leftMillis <= 0) {
      end(noAnswer("silent"));
    } else {
      timer = environment.loop().schedule(this::checkSilence, leftMillis, MILLISECONDS);
    }
  }

  private void end(ServerMessage answer) {
    if (!isOver) {
      cancel();
      onAnswer.accept(answer);
    }
  }

  private ServerMessage answerIn(HttpResponse<Void> head) {
    String body = download.toString(UTF_8);
    if (head.statusCode() == 200
        && head.headers().firstValue("Content-Type").orElse("").startsWith("text/csv")) {
      var table = new ServerMessage();
      table.state = body;
      return table;
    }
    var answers = new ArrayList<ServerMessage>();
    ServerMessage.parse(body, answers::add);
    ServerMessage answer = answers.get(0);
    boolean fromProxy = head.statusCode() >= 300 && answer.reason.isEmpty();
    return fromProxy ? noAnswer("HTTP status " + head.statusCode()) : answer;
  }

  private ServerMessage noAnswer(String why) {
    return ServerMessage.local("unknown", ServerLink.UNREACHABLE, url.getAuthority() + ": " + why);
  }
}
