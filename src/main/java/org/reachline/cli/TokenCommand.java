package org.reachline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Collections;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.reachline.cli.option.ConnectionOption;
import org.reachline.cli.option.DurationConverter;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.Token;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.cluster.web.IssuedToken;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "token", description = "Give an engineer access to a cluster without its secret, or take it away.")
final class TokenCommand {
    @Spec
    private CommandSpec spec;

    @Command(
            name = "create",
            description = "Write a connection file that submits as NAME, reads all jobs, and cancels only NAME's.")
    void create(
            @Mixin ConnectionOption connection,
            @Parameters(paramLabel = "NAME", description = "The owner of the jobs.") String name,
            @Option(
                            names = {"-o", "--output"},
                            required = true,
                            paramLabel = "FILE",
                            description = "The new connection file.")
                    Path file,
            @Option(
                            names = "--expires-in",
                            paramLabel = "TIME",
                            converter = DurationConverter.OfDays.class,
                            description = "How long the token works, such as 12h or 365d. Default: 90d.")
                    @Nullable
                    Duration lifetime)
            throws IOException {
        ClusterFile cluster = operatorsFile(connection);
        if (Files.exists(file)) {
            checkArgument(
                    Files.isRegularFile(file),
                    "%s is not a regular file; a token is written to one that only its owner can read",
                    file);
            checkArgument(
                    holdsToken(file), "%s exists, and may hold a cluster's only secret; choose another name", file);
        }
        try (ClusterClient client = connection.open()) {
            IssuedToken issued = client.createToken(name, Objects.requireNonNullElse(lifetime, Token.DEFAULT_LIFETIME));
            // Access that was given to a group stays, but no token is meant for everyone.
            if (Files.exists(file)
                    && !Collections.disjoint(
                            Files.getPosixFilePermissions(file), PosixFilePermissions.fromString("------rw-"))) {
                Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
            }
            cluster.withCatalog(connection.members().all())
                    .forClient(issued.token())
                    .write(file);
            spec.commandLine()
                    .getOut()
                    .println("Wrote " + file + ". Give it to " + name + " alone. It expires at " + issued.expires()
                            + ".");
        }
    }

    @Command(name = "revoke", description = "End all tokens of NAME. Jobs that are under way go on.")
    void revoke(
            @Mixin ConnectionOption connection,
            @Parameters(paramLabel = "NAME", description = "The name that the tokens were made for.") String name)
            throws IOException {
        var _ = operatorsFile(connection);
        try (ClusterClient client = connection.open()) {
            checkArgument(
                    client.revokeTokens(name), "the cluster knows no token of %s; is the name spelled right?", name);
        }
        spec.commandLine().getOut().println("Revoked the tokens of " + name + ".");
    }

    private static ClusterFile operatorsFile(ConnectionOption connection) throws IOException {
        ClusterFile cluster = connection.read();
        cluster.credentials().requireOperator();
        return cluster;
    }

    private static boolean holdsToken(Path file) throws IOException {
        try {
            return Token.parse(ClusterFile.read(file).credentials().secret()).isPresent();
        } catch (IllegalArgumentException _) {
            return false;
        }
    }
}
