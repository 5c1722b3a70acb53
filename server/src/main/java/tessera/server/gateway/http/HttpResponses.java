package tessera.server.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.AnswerCodec;
import tessera.api.BackupRequest;
import tessera.api.Reply;
import tessera.base.Encoder;
import tessera.server.gateway.json.JsonWriter;
import tessera.server.gateway.json.RequestDeniedException;
import tessera.server.gateway.json.ResponseJson;

/** Builds HTTP responses. */
public final class HttpResponses {
  private static final int SLACK_BYTES = 256;

  private HttpResponses() {}

  public static FullHttpResponse of(Reply reply) {
    long estimate = ResponseJson.bytes(reply.answer());
    int capacity = Math.toIntExact(estimate + estimate / 64 + SLACK_BYTES);
    FullHttpResponse response =
        json(ResponseJson.status(reply.answer()), capacity, it -> ResponseJson.reply(it, reply));
    HttpUtil.setKeepAlive(response, !mayBeCutOff(reply.answer()));
    return response;
  }

  /** Behind a load balancer, only a new connection can lead the client to another server. */
  private static boolean mayBeCutOff(Answer answer) {
    return answer instanceof Answer.Unknown
        || (answer instanceof Answer.Refused no
            && (no.reason() == Answer.Refused.Reason.NO_MAJORITY
                || no.reason() == Answer.Refused.Reason.CATCHING_UP));
  }

  static FullHttpResponse of(RequestDeniedException denial) {
    FullHttpResponse response = of(new Reply(denial.answer(), null));
    if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return response;
  }

  /** Builds an error that exists only in the HTTP API. */
  static FullHttpResponse invalid(HttpResponseStatus status, String reason, String message) {
    return json(status, json -> ResponseJson.error(json, "invalid", reason, message));
  }

  static FullHttpResponse ok(Consumer<JsonWriter> fields) {
    return json(HttpResponseStatus.OK, fields);
  }

  static FullHttpResponse text(String contentType, String text) {
    return response(
        HttpResponseStatus.OK, contentType, ByteBufUtil.writeUtf8(ByteBufAllocator.DEFAULT, text));
  }

  /** Builds a response with an answer in the binary encoding that backups and restores use. */
  static FullHttpResponse encoded(BackupRequest request, Answer answer) {
    var out = new Encoder();
    if (request instanceof BackupRequest.ReadHistory) {
      AnswerCodec.write(answer, out);
    } else {
      AnswerCodec.writeForBackup(answer, out);
    }
    return response(
        HttpResponseStatus.OK, "application/octet-stream", Unpooled.wrappedBuffer(out.toBytes()));
  }

  private static FullHttpResponse json(HttpResponseStatus status, Consumer<JsonWriter> fields) {
    return json(status, SLACK_BYTES, fields);
  }

  private static FullHttpResponse json(
      HttpResponseStatus status, int capacity, Consumer<JsonWriter> fields) {
    ByteBuf body = ByteBufAllocator.DEFAULT.buffer(capacity);
    JsonWriter.stream(fields, body::writeBytes);
    return response(status, "application/json", body.writeByte('\n'));
  }

  static FullHttpResponse response(HttpResponseStatus status, String contentType, ByteBuf body) {
    var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    return response;
  }
}
