package tessera.torture;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.torture.record.RecordFolder;

/** The {@code tessera torture check} command, which checks an existing record. */
@Command(name = "check", description = "Checks a record, wherever it was made.")
final class CheckCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "The record's folder.")
  Path record = Path.of("");

  @Option(
      names = "--faults",
      paramLabel = "FILE",
      description = "Faults that somebody else made; copied into the record.")
  @Nullable Path faults;

  @Mixin private Verdict verdict = new Verdict();

  @Override
  public Integer call() throws IOException {
    if (!Files.isDirectory(record.resolve("boards"))) {
      throw new IOException(record + " holds no record");
    }
    var folder = new RecordFolder(record);
    if (faults != null) {
      Files.copy(faults, folder.faultsFile(), StandardCopyOption.REPLACE_EXISTING);
    }
    return verdict.on(folder);
  }
}
