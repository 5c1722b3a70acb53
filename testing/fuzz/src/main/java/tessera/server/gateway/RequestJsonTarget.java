package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.fuzz.Target.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.api.Reply;
import tessera.api.StallDetector;
import tessera.fuzz.InputSplitter;
import tessera.fuzz.Target;
import tessera.server.auth.Rights;
import tessera.server.gateway.connection.RequestValidator;
import tessera.server.gateway.http.CommandParser;
import tessera.server.gateway.json.ClientRequest;
import tessera.server.gateway.json.JsonWriter;
import tessera.server.gateway.json.RequestDeniedException;
import tessera.server.gateway.json.RequestJsonReader;
import tessera.server.gateway.json.ResponseJson;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Fuzzes a client's JSON, parsed as every kind of request. Jackson is the oracle for what the
 * gateway's own scanner accepts, for what it passes on to applications, and for its responses.
 */
public final class RequestJsonTarget implements Target {
  static final List<String> REQUESTS =
      List.of(
          "{'type':'edit','ref':2,'client':'c\\u00e9','n':1,'at':5,'settled':0,'timeoutMs':90,"
              + "'boards':{'a':[{'op':'cancel','id':'é'}], 'b':[ 1e3, null ]}}",
          "{'app':'json','replicas':3,'affinity':'x','servers':['a','b','c'],"
              + "'board':'a','init':{'z':-1.5,'a':[false]}}",
          "{'boards':['a','b'],'board':'a','confirm':false}",
          "[{'type':'watch','ref':4,'board':'a','after':41,'local':true},"
              + "{'type':'presence','ref':5,'board':'a','client':'c','data':{'x':1}},"
              + "{'type':'read','ref':6,'board':'a','atLeast':1},"
              + "{'type':'history','ref':7,'board':'a','limit':9},"
              + "{'type':'unwatch','ref':8,'board':'a'},{'type':'ping','ref':9}]");

  private static final JsonFactory JACKSON = new JsonFactory();

  private final JsonWriter writer = new JsonWriter();
  private final RequestValidator admin =
      new RequestValidator(new Rights("root", true, List.of(), List.of(), Long.MAX_VALUE));
  private final List<Consumer<ClientRequest>> readings =
      List.of(
          message ->
              admin.edit(
                  message, 0, new StallDetector(Long.MAX_VALUE, System.nanoTime(), 0).newStamper()),
          admin::read,
          admin::cut,
          admin::history,
          admin::presence,
          admin::create,
          RequestValidator::timeoutMillis,
          CommandParser::resize,
          CommandParser::vouch,
          CommandParser::adopt,
          CommandParser::acceptLoss);

  @Override
  public List<byte[]> seeds() {
    return REQUESTS.stream().map(InputSplitter::json).toList();
  }

  @Override
  public boolean feed(byte[] input) {
    var messages = new ArrayList<ClientRequest>();
    RequestJsonReader.readFrame(input, input.length, messages::add);
    boolean allValid = true;
    for (ClientRequest message : messages) {
      if (passes(message, ClientRequest::requireSound)) {
        readings.forEach(reading -> passes(message, reading));
        Stream.concat(
                Stream.of(message.initJson, message.dataJson),
                message.parts.stream().map(part -> part.opsJson()))
            .filter(json -> json != null)
            .forEach(RequestJsonTarget::requireJson);
      } else {
        allValid = false;
      }
    }
    if (allValid) {
      requireJson(input);
    }
    return allValid;
  }

  private boolean passes(ClientRequest message, Consumer<ClientRequest> reading) {
    try {
      reading.accept(message);
      return true;
    } catch (RequestDeniedException denial) {
      if (String.valueOf(denial.getMessage()).chars().anyMatch(c -> c < ' ' || c > '~')) {
        requireJson(
            writer.object(json -> ResponseJson.reply(json, new Reply(denial.answer(), null))));
      }
      return false;
    }
  }

  static void requireJson(byte[] json) {
    var text = new String(json, UTF_8);
    check(Arrays.equals(text.getBytes(UTF_8), json), "JSON is in UTF-8");
    try (JsonParser parser = JACKSON.createParser(ObjectReadContext.empty(), text)) {
      check(parser.nextToken() != null, "JSON has a value");
      check(parser.skipChildren().nextToken() == null, "JSON has one value");
    }
  }
}
