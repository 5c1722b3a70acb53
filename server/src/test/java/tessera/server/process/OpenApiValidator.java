package tessera.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import tessera.server.testing.Http;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Judges requests and their answers by an OpenAPI description. */
final class OpenApiValidator {
  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  private final JsonNode document;
  private final Set<String> neverSucceeded = new TreeSet<>();

  OpenApiValidator(JsonNode document) {
    this.document = document;
    for (JsonNode path : document.get("paths")) {
      path.forEach(operation -> neverSucceeded.add(operation.get("operationId").asString()));
    }
  }

  Set<String> neverSucceeded() {
    return neverSucceeded;
  }

  /** The answer must be one that is described, and so must a request that the server took. */
  void check(String method, String url, String body, Http.Response answer) {
    String exchange = method + " " + url + " gave " + answer;
    JsonNode operation = operation(method, url);
    JsonNode response = resolve(operation.path("responses").path("" + answer.code()));
    assertThat(response.isObject()).as("the status is described: %s", exchange).isTrue();
    if (response.get("content").has("application/json")) {
      assertThat(flaws(response, answer.json())).as(exchange).isEmpty();
    }
    if (answer.code() / 100 == 2) {
      neverSucceeded.remove(operation.get("operationId").asString());
      assertThat(operation.has("requestBody")).as(exchange).isEqualTo(!body.isEmpty());
      if (operation.at("/requestBody/content").has("application/json")) {
        assertThat(flaws(operation.get("requestBody"), Http.json(body))).as(exchange).isEmpty();
      }
      var parameters = operation.path("parameters").valueStream().map(this::resolve);
      List<String> names = parameters.map(each -> each.get("name").asString()).toList();
      for (String pair :
          url.contains("?") ? url.split("\\?", 2)[1].split("&", -1) : new String[0]) {
        assertThat(names).as(exchange).contains(pair.split("=", 2)[0]);
      }
    }
  }

  boolean needsToken(String method, String url) {
    return !operation(method, url).has("security");
  }

  private JsonNode operation(String method, String url) {
    String path = url.split("\\?", 2)[0];
    return document
        .get("paths")
        .propertyStream()
        .filter(each -> path.matches(each.getKey().replaceAll("\\{\\w+}", "[^/]+")))
        .map(each -> each.getValue().path(method.toLowerCase(Locale.ROOT)))
        .filter(JsonNode::isObject)
        .findFirst()
        .orElseThrow(() -> new AssertionError(method + " " + path + " is not described"));
  }

  private JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? document.at(node.get("$ref").asString().substring(1)) : node;
  }

  private List<?> flaws(JsonNode message, JsonNode json) {
    var schema =
        (ObjectNode) message.get("content").get("application/json").get("schema").deepCopy();
    schema.set("components", document.get("components")); // So that references resolve.
    return SCHEMAS.getSchema(schema).validate(json);
  }
}
