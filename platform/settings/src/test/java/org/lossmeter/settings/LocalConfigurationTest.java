package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.lossmeter.settings.SettingsFixtures.assertRefused;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.common.Sha256;
import org.lossmeter.common.UsageException;

class LocalConfigurationTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sh, app.sh                 | app.sh
          sh, payments               | payments
          sh, app.sh, --file=options | options
          sh, app.sh, backs.txt      | backs.txt
          sh, -c, 'exec sh app.sh'   | app.sh
          sh, app.sh                 | pool.conf
          sh, app.py                 | store/pool.py
          env, python3, -m, app      | store/pool.py
          """)
  void applicationsDigestFollowsItsInputAndNotItsOutput(String command, String input)
      throws IOException {
    Application application =
        loadText(
                "applications: {a: {command: [%s, acks.log, acks.txt, --file=run-output.csv], read: 'SELECT 1, 2'}}"
                    .formatted(command))
            .applications()
            .get("a");
    Files.createDirectory(directory.resolve("store"));
    Files.writeString(directory.resolve(input), "true");
    Files.writeString(
        directory.resolve("app.sh"),
        ". $(dirname $0)/pool.conf >>acks.json 2>errors.txt\n# notes.ini");
    Files.writeString(directory.resolve("app.py"), "from store.pool import connect");
    String digest = application.computeDigest(application.hashCommand());
    application.checkProgram();

    ProgramOutputs outputs = application.createOutputObserver();
    for (String name :
        List.of("acks.log", "acks.txt", "run-output.csv", "acks.json", "errors.txt", "notes.ini")) {
      Files.writeString(directory.resolve(name), "11 1");
    }
    outputs.pollFiles(/* startingOrStopping= */ false);
    outputs.finishObservation();
    assertThat(application.computeDigest(application.hashCommand())).isEqualTo(digest);
    Files.writeString(directory.resolve(input), "false");
    assertThat(application.computeDigest(application.hashCommand())).isNotEqualTo(digest);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          python3 app.py                | app.py              | import billing                    | billing/__init__.py
          python3 app.py                | app.py              | import billing.db.pool            | billing/db/__init__.py
          python3 app.py                | app.py              | from billing import pool          | billing/pool.py
          python3 app.py                | app.py              | from billing import db            | billing/db/__init__.py
          python3 -m billing.db.pool    | billing/db/pool.py  | from ..options import SYNC        | billing/options.py
          python3 -m billing.db.pool    | billing/db/pool.py  | from .. import options            | billing/options.py
          python3 -m billing            | billing/__init__.py | pass                              | billing/__main__.py
          PYTHONPATH=src python3 app.py | app.py              | from billing import pool          | src/billing/pool.py
          python3 $ROOT/app.py          | app.py              | sys.path.add('lib'); import pool  | lib/pool.py
          cd src && python3 app.py      | src/app.py          | import billing                    | src/billing/__init__.py
          python3 payments              | payments            | import billing                    | billing.py
          perl app.pl                   | app.pl              | use Billing::Db::Pool;            | Billing/Db/Pool.pm
          perl -I lib app.pl            | app.pl              | use Billing;                      | lib/Billing.pm
          python3 -m billing            | billing/__init__.py | run('cat sql/options')            | billing/sql/options
          node app.js                   | app.js              | require('./billing')              | billing/index.js
          node app.cjs                  | app.cjs             | require('./billing.service')      | billing.service.js
          """)
  void applicationsDigestFollowsTheImportedModulesOfAPackage(
      String script, String importer, String statement, String module) throws IOException {
    Application application = loadScript(script);
    writeSource(importer, statement);
    Path moduleFile = writeSource(module, "on");
    List<String> safe = application.hashCommand();

    Files.writeString(moduleFile.resolveSibling("unused.py"), "local");
    assertThat(application.hashCommand()).as("with a module that is not imported").isEqualTo(safe);

    Files.writeString(moduleFile, "local");
    assertThat(application.hashCommand()).isNotEqualTo(safe);
  }

  @Test
  void applicationsDigestOmitsTheOutputOfAPackage() throws IOException {
    Application application = loadScript("python3 -m billing");
    writeSource("billing/__init__.py", "open('receipts.txt', 'a')");
    List<String> expectedWords = application.hashCommand();

    assertThat(simulateRewrite(application, directory.resolve("receipts.txt")))
        .isEqualTo(expectedWords);
  }

  @Test
  void modulesOfAPackageImportFromTheScriptsDirectory() throws IOException {
    Application application = loadScript("python3 src/app.py");
    writeSource("src/app.py", "import billing");
    writeSource("src/billing/__init__.py", "from store import pool");
    Path moduleFile = writeSource("src/store/pool.py", "on");
    List<String> safe = application.hashCommand();

    Files.writeString(moduleFile, "local");

    assertThat(application.hashCommand()).isNotEqualTo(safe);
  }

  @Test
  void cycleOfLinksAddsNoModule() throws IOException {
    Application application = loadScript("cd current; cd latest; . app.sh");
    List<String> expectedWords = application.hashCommand();

    Files.createSymbolicLink(directory.resolve("current"), Path.of("."));
    Files.createSymbolicLink(directory.resolve("latest"), Path.of("."));

    assertThat(application.hashCommand()).hasSameElementsAs(expectedWords).hasSizeLessThan(5);
  }

  private Path writeSource(String name, String text) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "1700000000 db1\n"})
  void outputThatGetsOneLinePerTrialKeepsItsVersion(String initialContent) throws IOException {
    Application application = loadScript("./pay >>failovers.txt");
    Path file = Files.writeString(directory.resolve("failovers.txt"), initialContent);
    List<String> expectedWords = simulateAppendUnderLoad(application, file);

    assertThat(simulateAppendUnderLoad(application, file)).isEqualTo(expectedWords);
    assertThat(simulateAppendUnderLoad(application, file)).isEqualTo(expectedWords);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pool.conf", ".pgopts"})
  void appendToAnInputUnderLoadChangesTheVersion(String name) throws IOException {
    Application application = loadScript(". ./" + name);
    Path file = Files.writeString(directory.resolve(name), "sync=on\n");
    List<String> safe = application.hashCommand();

    assertThat(simulateAppendUnderLoad(application, file)).isNotEqualTo(safe);

    application.createOutputObserver().finishObservation();
    assertThat(application.hashCommand()).contains(Sha256.computeHex(file));
  }

  /** Returns the next trial's words. */
  private static List<String> simulateAppendUnderLoad(Application application, Path file)
      throws IOException {
    ProgramOutputs outputs = application.createOutputObserver();
    Files.writeString(file, "line\n", StandardOpenOption.APPEND);
    outputs.pollFiles(/* startingOrStopping= */ false);
    outputs.finishObservation();
    return application.hashCommand();
  }

  @Test
  void applicationsDigestOmitsAnOutputOfAnyName() throws IOException {
    Application application = loadScript("tee $1 >state.json");
    List<String> before = application.hashCommand();
    ProgramOutputs outputs = application.createOutputObserver();

    Path argument = Files.writeString(directory.resolve("payments.csv"), "11,1");
    Files.writeString(directory.resolve("state.json"), "{}");
    outputs.pollFiles(/* startingOrStopping= */ false);

    assertThat(application.hashCommand()).isEqualTo(before);
    Files.setLastModifiedTime(argument, FileTime.from(Instant.now().plus(Duration.ofHours(1))));
    assertThat(application.hashCommand()).as("after an edit between trials").isNotEqualTo(before);
  }

  @Test
  void existingFileIsAnOutputOnlyIfItKeepsChangingUnderLoad() throws IOException {
    Application application = loadScript("cat $1");
    Path file = Files.writeString(directory.resolve("payments.csv"), "1");
    String initialDigest = Sha256.computeHex(file);
    ProgramOutputs outputs = application.createOutputObserver();

    for (String content : List.of("22", "333", "4444")) {
      assertThat(application.hashCommand()).contains(Sha256.computeHex(file));
      Files.writeString(file, content);
      outputs.pollFiles(/* startingOrStopping= */ false);
    }

    outputs.finishObservation();
    assertThat(application.hashCommand()).hasSize(3).endsWith("rewritten:" + initialDigest);

    application.createOutputObserver().finishObservation();
    assertThat(application.hashCommand())
        .as("after a run that left it")
        .contains(Sha256.computeHex(file));
  }

  @ParameterizedTest
  @ValueSource(strings = {"pool.conf", "payments.csv"})
  void rewrittenFileHasTheVersionOfItsLastEdit(String name) throws IOException {
    Application application = loadScript("sed -i s/hosts=.*/hosts=$HOSTS/ pool.conf $1");
    Path file = Files.writeString(directory.resolve(name), "sync=on hosts=");
    List<String> safe = simulateRewrite(application, file);
    assertThat(simulateRewrite(application, file)).isEqualTo(safe);

    Files.writeString(file, "sync=false hosts=");
    assertThat(application.hashCommand()).as("right after the edit").isNotEqualTo(safe);
    List<String> unsafe = simulateRewrite(application, file);

    assertThat(unsafe).isNotEqualTo(safe);
    assertThat(simulateRewrite(application, file)).isEqualTo(unsafe);
  }

  @Test
  void editOfARewrittenFileUnderLoadChangesTheVersion() throws IOException {
    Application application = loadScript("sed -i s/hosts=.*/hosts=$HOSTS/ pool.conf");
    Path file = Files.writeString(directory.resolve("pool.conf"), "sync=on hosts=");
    List<String> safe = simulateRewrite(application, file);
    ProgramOutputs outputs = application.createOutputObserver();

    Files.writeString(file, "sync=false hosts=");
    outputs.pollFiles(/* startingOrStopping= */ false);
    outputs.finishObservation();

    assertThat(simulateRewrite(application, file)).isNotEqualTo(safe);
  }

  @ParameterizedTest
  @ValueSource(strings = {"included.ini", "pool.conf.tmpl", "pool.conf.default"})
  void applicationsDigestFollowsTheSourcesOfAWrittenFile(String name) throws IOException {
    Application application = loadScript("cat pool.conf.tmpl pool.conf.default >>pool.conf");
    Path file = Files.writeString(directory.resolve("pool.conf"), "include included.ini\n");
    Path source = Files.writeString(directory.resolve(name), "sync=on");
    List<String> safe = simulateRewrite(application, file);

    Files.writeString(source, "sync=off");

    assertThat(application.hashCommand()).isNotEqualTo(safe);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"pool-template", ".pgopts", "pool.txt", "history.json", "pool.out", "my pool"})
  void applicationsDigestFollowsAnInputOfAnyName(String name) throws IOException {
    Application application = loadScript("envsubst <'%s' >pool.conf".formatted(name));
    Path template = Files.writeString(directory.resolve(name), "sync=on");
    List<String> safe = simulateRewrite(application, directory.resolve("pool.conf"));

    Files.writeString(template, "sync=off");

    assertThat(application.hashCommand()).isNotEqualTo(safe);
  }

  @Test
  void applicationsDigestFollowsTheDefaultOfAShellVariable() throws IOException {
    Application application = loadScript(". ${OPTIONS:-options}");
    Path file = Files.writeString(directory.resolve("options"), "sync=on");
    List<String> safe = application.hashCommand();

    Files.writeString(file, "sync=off");

    assertThat(application.hashCommand()).isNotEqualTo(safe);
  }

  @ParameterizedTest
  @ValueSource(strings = {"errors", "errors.txt", "logs/errors"})
  void outputStaysOutOfTheVersionAfterATrialThatLeavesItUnchanged(String name) throws IOException {
    Application application = loadScript("mkdir -p logs; ./pay 2>>" + name);
    List<String> expectedWords = application.hashCommand();
    ProgramOutputs outputs = application.createOutputObserver();
    Files.createDirectory(directory.resolve("logs"));
    Files.writeString(directory.resolve(name), "timeout");
    outputs.pollFiles(/* startingOrStopping= */ false);
    outputs.finishObservation();

    application.createOutputObserver().finishObservation();

    assertThat(application.hashCommand()).isEqualTo(expectedWords);
  }

  @Test
  void logOfAnEarlierRunLeavesTheVersionOnceTheProgramWritesIt() throws IOException {
    Application application = loadScript("./pay >>pay.log");
    List<String> expectedWords = application.hashCommand();

    Path file = Files.writeString(directory.resolve("pay.log"), "started");

    assertThat(simulateRewrite(application, file)).isEqualTo(expectedWords);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "client,sequence\n"})
  void outputThatIsTruncatedAndWrittenOnceKeepsItsVersion(String header) throws IOException {
    Application application = loadScript("tee $1");
    Path file = Files.writeString(directory.resolve("payments.csv"), header + "1,1");
    Set<List<String>> versions = new HashSet<>();

    for (String row : List.of("1,12", "1,123", "1,1234")) {
      ProgramOutputs outputs = application.createOutputObserver();
      Files.writeString(file, header);
      outputs.pollFiles(/* startingOrStopping= */ true);
      Files.writeString(file, row, StandardOpenOption.APPEND);
      outputs.pollFiles(/* startingOrStopping= */ false);
      outputs.finishObservation();
      versions.add(application.hashCommand());
    }

    assertThat(versions).hasSize(1);
  }

  @Test
  void editUnderLoadCountsIfTheProgramRefilledTheFileAtItsStart() throws IOException {
    Application application = loadScript("text=$(cat pool.conf); echo $text >pool.conf");
    Path file = Files.writeString(directory.resolve("pool.conf"), "sync=on port=10000");
    List<String> safe = simulateRewrite(application, file);
    ProgramOutputs outputs = application.createOutputObserver();
    for (String content : List.of("", "sync=on port=9")) {
      Files.writeString(file, content);
      outputs.pollFiles(/* startingOrStopping= */ true);
    }

    Files.writeString(file, "sync=off port=9");
    outputs.pollFiles(/* startingOrStopping= */ false);
    outputs.finishObservation();

    assertThat(simulateRewrite(application, file)).isNotEqualTo(safe);
  }

  @Test
  void outputKeepsItsVersionWhileAParallelTrialWritesIt() throws IOException {
    Application application = loadScript("tee -a $1");
    Path file = directory.resolve("payments.csv");
    List<String> expectedWords = application.hashCommand();
    simulateRewrite(application, file);
    application.createOutputObserver();
    simulateRewrite(application, file);

    FileTime modified = Files.getLastModifiedTime(file);
    Files.setLastModifiedTime(Files.writeString(file, "not yet polled"), modified);

    assertThat(application.hashCommand()).isEqualTo(expectedWords);
  }

  /** Simulates a trial whose program extends {@code file}, and returns the next trial's words. */
  private static List<String> simulateRewrite(Application application, Path file)
      throws IOException {
    ProgramOutputs outputs = application.createOutputObserver();
    Files.writeString(file, "1", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    outputs.pollFiles(/* startingOrStopping= */ true);
    outputs.finishObservation();
    return application.hashCommand();
  }

  @Test
  void applicationsDigestCannotFollowAComputedPath() throws IOException {
    Application application = loadScript(". ./pool-$(date +%a).conf");
    List<String> before = application.hashCommand();

    Files.writeString(directory.resolve("pool-Mon.conf"), "retries=0");

    List<String> after = application.hashCommand();
    KnownIssue.expectStatedLimit(
        "undeclared-program-input",
        "the hashed command",
        () -> assertThat(after).as("the hashed command").isNotEqualTo(before));
  }

  private Application loadScript(String script) throws IOException {
    Files.writeString(directory.resolve("app.sh"), script);
    return loadText("applications: {a: {command: [sh, app.sh, payments.csv], read: 'SELECT 1, 2'}}")
        .applications()
        .get("a");
  }

  @Test
  void refusesAnApplicationThatCannotStart() throws IOException {
    Application application =
        loadText("applications: {a: {command: [./app], read: 'SELECT 1, 2'}}")
            .applications()
            .get("a");

    assertRefused(application::checkProgram, "applications.a.command", "no executable file");
  }

  @Test
  void resolvesPathsAgainstTheFileAndKeepsHookArguments() throws IOException {
    LocalConfiguration configuration =
        loadText(
            """
        binary_directories: {mysql: mysql/bin}
        hooks: {power-off: [ipmi, rack 7, off]}
        clusters:
          staging: {nodes: ["a:1", "b:1", "c:1"], user: probe, password_file: password.txt}
        """);

    assertThat(configuration.binaryDirectories())
        .containsEntry("mysql", directory.resolve("mysql/bin").toString());
    assertThat(configuration.hooks()).containsEntry("power-off", List.of("ipmi", "rack 7", "off"));
    assertThat(configuration.clusters())
        .containsEntry(
            "staging",
            new AttachedCluster(
                List.of(new Endpoint("a", 1), new Endpoint("b", 1), new Endpoint("c", 1)),
                "probe",
                directory.resolve("password.txt").toString(),
                Map.of(),
                null,
                null,
                null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      applications: {a: {command: [a]}}             | read
      applications: {a: {command: a b, read: x}}    | a program and its arguments
      applications: {a: {command: [a], read: DROP}} | must be one SELECT or WITH query
      hooks: {fence: []}                            | a program and its arguments
      hooks: {fence: ipmi off}                      | a program and its arguments
      clusters: {a: {nodes: ["a:1", "a:1", "b:1"]}} | needs 2 to 7 distinct nodes
      clusters: {a: {nodes: [], password: x}}       | nearest valid name is password_file
      """)
  void refusesInvalidConfiguration(String text, String expectedCause) {
    assertRefused(() -> loadText(text), "local.yaml, line 1", expectedCause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hooks: {fence: [ipmi, -P, s3cret}",
        "hooks: {fence: [ipmi, -P, 's3cret]}",
        "hooks: {fence: [ipmi, -P, *s3cret]}",
        "hooks: {fence: [ipmi, -P, !s3cret!x ]}",
        "hooks: {fence: [ipmi, -P, !!s3cret ]}",
        "hooks: {fence: [ipmi, -P, \"a\\Us3cretxy\"]}",
        "hooks: {fence: ipmi -P s3cret}",
        "sql: {a: \"SELECT 's3cret'}",
        "sql: {a: SELECT 's3cret'}",
      })
  void errorQuotesNoHookArgumentOrStatement(String text) {
    Throwable error = catchThrowable(() -> loadText(text));

    assertThat(error)
        .isInstanceOf(UsageException.class)
        .hasMessageContainingAll("local.yaml", "line 1");
    assertThat(ExceptionUtils.getStackTrace(error)).doesNotContain("s3cret");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "redis://probe:s3cret@a:1",
        "probe:s3cret@a:1",
        "probe:s3cret@tcp(a:1)/shop",
        "jdbc:mysql://a:1/shop?password=s3cret",
        "host=a password = s3cret",
        "password=s3cret,a:1",
        "Server=a;Pwd=s3cret"
      })
  void errorQuotesNoPasswordOfAConnectionString(String address) {
    for (String cluster :
        List.of("{nodes: ['%s', 'b:1']}", "{nodes: ['a:1', 'b:1'], endpoints: {proxy: '%s'}}")) {
      Throwable error =
          catchThrowable(() -> loadText("clusters: {a: " + cluster.formatted(address) + "}"));

      assertThat(error).hasMessageContainingAll("line 1", "expected host:port");
      assertThat(ExceptionUtils.getStackTrace(error)).doesNotContain("s3cret");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nodes: ['a:1', 'b:1'], endpoints: {'redis://probe:s3cret@a:1'}",
        "nodes: ['a:1', 'b:1'], endpoints: {'redis://probe:s3cret@a:1': proxy}",
        "nodes: ['a:5432:shop:probe:s3cret', 'b:1']",
        "nodes: ['a:1', 'b:1', s3cret]",
        "nodes: ['probe:s3cret', 'b:1']",
        "nodes: ['probe:123456', 'b:1']",
        "nodes: ['a:1', 'b:1'], endpoints: {password: s3cret}",
        "nodes: ['*:*:*:probe:s3cret', 'b:1']",
        "nodes: ['a:5432:shop:probe:1234', 'b:1']",
        "nodes: ['a:1', 'b:1'], cleanup_hook: 'mysql -ps3cret'"
      })
  void errorQuotesNoPasswordOfAMisplacedValue(String fields) {
    Throwable error = catchThrowable(() -> loadText("clusters: {a: {" + fields + "}}"));

    assertThat(error).isInstanceOf(UsageException.class).hasMessageContaining("line 1");
    assertThat(ExceptionUtils.getStackTrace(error)).doesNotContain("s3cret", "probe:");
  }

  @Test
  void unknownEndpointErrorListsNoPassword() throws IOException {
    LocalConfiguration configuration =
        loadText(
            "clusters: {a: {nodes: ['a:1', 'b:1', 'c:1'], endpoints: {'probe:s3cret@a': 'a:1', proxy: 'a:2'}}}");
    TrialSettings settings =
        SettingsFixtures.loadOverrides(
            "database={cluster: a, nodes: 3, endpoint: router}",
            "fault.steps={action: external, target: primary}");

    assertRefused(() -> configuration.findCluster(settings), "are [(redacted), proxy]");
  }

  private LocalConfiguration loadText(String text) throws IOException {
    return LocalConfiguration.load(Files.writeString(directory.resolve("local.yaml"), text));
  }
}
