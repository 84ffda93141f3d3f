package org.lossmeter.database;

import java.nio.file.Path;
import org.lossmeter.process.RoleProcess;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.storage.FileStorage;
import org.lossmeter.storage.Storage;

/** The entry point of a built-in database process. */
public final class DatabaseNodeMain {
  private DatabaseNodeMain() {}

  public static void main(String[] arguments) {
    RoleProcess.run(
        arguments,
        context -> {
          ProcessConfiguration configuration = context.getConfiguration();
          Storage storage =
              FileStorage.open(
                  Path.of(configuration.dataDirectory()),
                  Path.of(configuration.runtimeDirectory()));
          DatabaseServer.start(context, storage);
        });
  }
}
