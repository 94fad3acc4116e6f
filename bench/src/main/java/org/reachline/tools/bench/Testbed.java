package org.reachline.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.platform.store.Folders;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A place to run checks, with an empty store unless it is someone's running cluster. Closing it, or ending the JVM,
 * stops the nodes that it started and deletes its files.
 */
final class Testbed implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Testbed.class);

    private final Setup setup;
    private final Path scratch;
    private final Thread cleanUpAtExit = new Thread(this::cleanUp);

    private Testbed(Setup setup, Path scratch) {
        this.setup = setup;
        this.scratch = scratch;
    }

    static Testbed open(Setup setup) throws IOException {
        Testbed testbed = new Testbed(setup, Files.createTempDirectory("reachline-bench"));
        Runtime.getRuntime().addShutdownHook(testbed.cleanUpAtExit);
        try {
            if (setup.nodes() > 0) {
                testbed.startNodes();
            }
            return testbed;
        } catch (IOException e) {
            testbed.close();
            throw e;
        }
    }

    /** Checks the models with one command, as a user would. */
    CheckRun check(List<Path> models, boolean reuse) throws IOException {
        Optional<Path> cluster = clusterFile();
        List<String> arguments = new ArrayList<>(List.of("check", "--json"));
        if (cluster.isPresent()) {
            arguments.addAll(List.of("--cluster", cluster.get().toString()));
        } else {
            arguments.addAll(List.of("--data", scratch.toString()));
            arguments.addAll(setup.limits());
        }
        if (!reuse) {
            arguments.add("--no-reuse");
        }
        arguments.addAll(setup.checkOptions());
        models.forEach(model -> arguments.add(model.toAbsolutePath().toString()));
        List<ProcessHandle> nodes = cluster.isPresent()
                ? processes().values().stream().flatMap(Testbed::withChildren).toList()
                : List.of();
        TimedRun run = TimedRun.of(command(arguments), nodes);
        if (run.output().size() != models.size()) {
            throw new IOException("check ended with exit code " + run.exitCode() + " after "
                    + run.output().size() + " of " + models.size() + " results");
        }
        return CheckRun.parse(
                run, cluster.isPresent() && nodes.isEmpty() ? run.usage().wallOnly() : run.usage());
    }

    /** A catalog member works in a child process. */
    static Stream<ProcessHandle> withChildren(ProcessHandle node) {
        return Stream.concat(Stream.of(node), node.children());
    }

    @Override
    public void close() {
        cleanUp();
        Runtime.getRuntime().removeShutdownHook(cleanUpAtExit);
    }

    ClusterClient client() throws IOException {
        return new ClusterClient(ClusterFile.read(clusterFile().orElseThrow()));
    }

    Optional<Path> clusterFile() {
        return setup.nodes() > 0
                ? Optional.of(scratch.resolve("cluster.json"))
                : Optional.ofNullable(setup.clusterFile());
    }

    private void startNodes() throws IOException {
        List<String> arguments = new ArrayList<>(
                List.of("cluster", "up", "--nodes", String.valueOf(setup.nodes()), "--data", scratch.toString()));
        arguments.addAll(setup.limits());
        if (TimedRun.of(command(arguments), List.of()).exitCode() != 0) {
            throw new IOException("could not start " + setup.nodes() + " nodes");
        }
    }

    /** Returns the cluster's processes if {@code cluster up} started it on this machine, and none otherwise. */
    Map<String, ProcessHandle> processes() throws IOException {
        String data =
                String.valueOf(clusterFile().orElseThrow().toAbsolutePath().getParent());
        TimedRun listing = TimedRun.of(
                command(List.of("cluster", "ps", "--json", "--data", data)).redirectError(Redirect.DISCARD), List.of());
        Map<String, ProcessHandle> nodes = new HashMap<>();
        if (listing.exitCode() == 0) {
            for (JsonNode node : ComparedAnswer.JSON.readTree(listing.text()).findParents("pid")) {
                Optional.of(node.get("pid"))
                        .filter(JsonNode::isNumber)
                        .flatMap(pid -> ProcessHandle.of(pid.asLong()))
                        .ifPresent(process -> nodes.put(node.get("name").asText(), process));
            }
        }
        return nodes;
    }

    private ProcessBuilder command(List<String> arguments) {
        ProcessBuilder command = new ProcessBuilder(
                Stream.concat(setup.launcher().stream(), arguments.stream()).toList());
        command.environment().remove("REACHLINE_CLUSTER");
        return command.redirectError(Redirect.INHERIT);
    }

    private void cleanUp() {
        try {
            if (setup.nodes() > 0) {
                TimedRun.of(command(List.of("cluster", "down", "--data", scratch.toString())), List.of());
            }
            Folders.deleteIfExists(scratch);
        } catch (IOException e) {
            LOG.warn("could not clean up {}: {}", scratch, e.toString());
        }
    }
}
