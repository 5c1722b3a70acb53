package tessera.jsondoc;

import tessera.app.App;
import tessera.app.BadInputException;
import tessera.app.State;

/** The app named {@code json}. Its {@code init} is the document, and an edit is a patch. */
public final class JsonApp implements App {
  @Override
  public String name() {
    return "json";
  }

  @Override
  public State create(byte[] initJson) {
    Value root = Parser.document(initJson);
    if (root.size() > Document.MAX_SIZE) {
      throw new BadInputException("the document is too large");
    }
    return new Document(root);
  }

  @Override
  public State restore(byte[] stateJson) {
    return create(stateJson);
  }

  @Override
  public void validate(byte[] opsJson) {
    Parser.recent().get(opsJson);
  }
}
