package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.LocalConfiguration;

/** The installed {@code postgres}, which evaluates parameters without starting. */
record ServerProgram(Path path) {
  static ServerProgram findProgram(LocalConfiguration machine) {
    return new ServerProgram(
        ServerPrograms.findProgram("postgresql", machine, PostgresqlAdapter.SERVER_PROGRAM));
  }

  String resolveTool(String name) throws IOException {
    return path.toRealPath().resolveSibling(name).toString();
  }

  String queryVersion() {
    return queryValue("server_version", List.of(), path.toString());
  }

  int queryVersionNumber() {
    return Integer.parseInt(queryValue("server_version_num", List.of(), path.toString()));
  }

  /** Returns the value in the spelling and the unit of {@code pg_settings.setting}. */
  String evaluateParameter(Parameter parameter) {
    return queryValue(parameter.name(), List.of(parameter), parameter.location());
  }

  /**
   * Throws with the location of the first invalid one of {@code parameters}, which hold no secret.
   */
  void checkParameters(Collection<Parameter> parameters) {
    try {
      queryValue("port", parameters, path.toString());
    } catch (UsageException e) {
      parameters.forEach(this::evaluateParameter);
      throw e;
    }
  }

  private String queryValue(String name, Collection<Parameter> parameters, String location) {
    List<String> command =
        new ArrayList<>(
            List.of(
                path.toString(),
                "-C",
                name,
                "--config-file=/dev/null",
                "--hba-file=/dev/null",
                "--ident-file=/dev/null",
                "--data-directory=/nonexistent"));
    parameters.forEach(parameter -> command.add("--" + parameter.name() + "=" + parameter.value()));
    try {
      // Log messages precede the value.
      String output = ServerPrograms.runProgram(command);
      return output.substring(output.lastIndexOf('\n') + 1);
    } catch (IOException e) {
      throw new UsageException(
          location + ": " + String.valueOf(e.getMessage()).replaceFirst("(?s).*FATAL: +", ""), e);
    }
  }
}
