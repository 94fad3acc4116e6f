package org.reachline.cli;

import static java.util.Objects.requireNonNull;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;
import org.reachline.cli.exit.CommandFailures;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cli.exit.MisplacedSecrets;
import org.reachline.cli.option.DurationConverter;
import org.reachline.cli.option.PathConverter;
import org.reachline.cli.output.EarlierReports;
import org.reachline.cli.output.PrintableLog;
import org.reachline.cli.simulation.SimulateCommand;
import org.reachline.cluster.CredentialForms;
import org.reachline.cluster.process.HeapWatch;
import org.reachline.platform.concurrent.ThreadFailures;
import org.reachline.platform.store.Release;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point. Whatever goes wrong ends with exit code 2 or 3, since 1 is a verdict. */
@Command(
        name = "reachline",
        description =
                "Checks reconfigurable timed net condition/event systems for deadlocks, violated invariants and failed properties.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        usageHelpAutoWidth = true)
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            CheckCommand.class,
            SubmitCommand.class,
            ResultCommand.class,
            StatusCommand.class,
            ReportCommand.class,
            CancelCommand.class,
            QueryCommand.class,
            SimulateCommand.class,
            ReplayCommand.class,
            DiagramCommand.class,
            ExportCommand.class,
            ClusterCommand.class,
            CatalogCommand.class,
            TokenCommand.class,
            NodeCommand.class,
            GenerateCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        prepareProcess();
        int exitCode = run(writer(FileDescriptor.out), writer(FileDescriptor.err), arguments);
        // A JVM that fails exits with 1 as well, so the launcher asks for another code and turns it back.
        System.exit(exitCode == ExitCode.FOUND ? Integer.getInteger("reachline.found", exitCode) : exitCode);
    }

    static void prepareProcess() {
        // Numbers go into models, names and keys, where the digits of another script would be wrong.
        Locale.setDefault(Locale.ROOT);
        ThreadFailures.haltOnDeath(ExitCode.NO_VERDICT);
        HeapWatch.start(ExitCode.NO_VERDICT);
        // The JDK ends a TLS handshake that names a host with an underscore. Nodes have one certificate, and need no
        // name.
        System.setProperty("jdk.tls.server.disableExtensions", "server_name");
        Preloading.start(System.getProperty("reachline.role", ""));
        System.setErr(new PrintableLog());
    }

    /** Runs one command line and returns its exit code. */
    public static int run(PrintWriter out, PrintWriter err, String... arguments) {
        try {
            CommandLine parser = parser(arguments);
            // Any argument may be quoted in a message or a report.
            if (CredentialForms.occurIn(String.join(" ", arguments))
                    || new MisplacedSecrets(List.of(arguments)).holdKnownSecret()) {
                String cause =
                        "an argument holds a secret, a token or a connection file's text, and is not shown; give the file's path with --cluster";
                return refuse(new ParameterException(parser, cause), arguments, err);
            }
            int exitCode = parser.setOut(out)
                    .setErr(err)
                    .setExpandAtFiles(false)
                    .setCaseInsensitiveEnumValuesAllowed(true)
                    .registerConverter(Path.class, new PathConverter())
                    .registerConverter(Duration.class, new DurationConverter())
                    .setExecutionStrategy(Main::execute)
                    .setParameterExceptionHandler((failure, given) -> refuse(failure, given, err))
                    .setExecutionExceptionHandler(
                            (failure, command, parsed) -> CommandFailures.report(failure, List.of(arguments), err))
                    .execute(arguments);
            return out.checkError()
                    ? CommandFailures.report(new IOException("cannot write to standard output"), err)
                    : exitCode;
        } catch (RuntimeException | Error failure) {
            return CommandFailures.report(failure, err);
        } finally {
            out.flush();
            err.flush();
        }
    }

    /** To picocli, a file {@code -heavy.tnces} is {@code -h} and a rest that it need not understand, so the command would exit 0. */
    private static int execute(ParseResult parsed) {
        for (CommandLine command : parsed.asCommandLineList()) {
            if (command.isUsageHelpRequested() || command.isVersionHelpRequested()) {
                for (String word : parsed.originalArgs()) {
                    if (word.matches("(?s)-[hV]++.+")) {
                        throw new ParameterException(
                                command, "Unknown option: '%1$s'. If that is a file, write ./%1$s".formatted(word));
                    }
                }
            }
        }
        return new CommandLine.RunLast().execute(parsed);
    }

    private static int refuse(ParameterException failure, String[] arguments, PrintWriter err) {
        int exitCode = CommandFailures.reportUsage(failure, List.of(arguments), err);
        try {
            EarlierReports.replaceNamedIn(List.of(arguments));
        } catch (IOException unreplaced) {
            var _ = CommandFailures.report(unreplaced, err);
        }
        return exitCode;
    }

    /** Returns the script that started this process, in a copy that no rebuild changes. */
    public static Path launcher() {
        return Path.of(System.getProperty("reachline.home", "."), "reachline").toAbsolutePath();
    }

    /** Each command's options cost start-up time, so only the one that is named is set up, unless it lists the rest. */
    private static CommandLine parser(String... arguments) {
        List<Class<?>> named = COMMANDS.stream()
                .filter(_ -> arguments.length > 0)
                .filter(type ->
                        requireNonNull(type.getAnnotation(Command.class)).name().equals(arguments[0]))
                .toList();
        CommandLine parser = new CommandLine(new Main());
        (named.isEmpty() ? allCommands() : named).forEach(parser::addSubcommand);
        provideVersion(parser);
        return parser;
    }

    private static List<Class<?>> allCommands() {
        List<Class<?>> all = new ArrayList<>(COMMANDS);
        ServiceLoader.load(ModuleCommand.class).stream().forEach(added -> all.add(added.type()));
        all.add(CommandLine.HelpCommand.class);
        return all;
    }

    /** A command that inherited this would ask for the version at once, which takes a pass over the jar. */
    private static void provideVersion(CommandLine command) {
        command.getCommandSpec().versionProvider(() -> new String[] {"Reachline " + Release.version()});
        command.getSubcommands().values().forEach(Main::provideVersion);
    }

    private static PrintWriter writer(FileDescriptor stream) {
        return new PrintWriter(new FileOutputStream(stream), true, StandardCharsets.UTF_8);
    }
}
