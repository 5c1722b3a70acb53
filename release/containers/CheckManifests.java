import com.google.gson.Gson;
import com.google.gson.JsonElement;
import io.kubernetes.client.openapi.JSON;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.yaml.snakeyaml.Yaml;

/** Checks manifests with the classes that Kubernetes generates from its own schemas. */
public final class CheckManifests {
  public static void main(String[] args) throws Exception {
    String text = Files.readString(Path.of(args[0]));
    check(text);
    try {
      check(text.replace("readOnlyRootFilesystem", "readOnlyRoot"));
    } catch (Exception expected) {
      return;
    }
    throw new AssertionError("a misspelled field has passed");
  }

  private static void check(String text) throws Exception {
    for (Object document : new Yaml().loadAll(text)) {
      Class<?> model =
          Class.forName(
              "io.kubernetes.client.openapi.models.V1" + ((Map<?, ?>) document).get("kind"));
      JsonElement json = new Gson().toJsonTree(document);
      model.getMethod("validateJsonElement", JsonElement.class).invoke(null, json);
      JSON.getGson().fromJson(json, model);
    }
  }
}
