package org.reachline.cluster.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.reachline.platform.transport.Peer;

/**
 * Starts and finds the processes of a local cluster. Their ids and logs lie outside the nodes' folders, which may be
 * wiped or restored at any time.
 */
final class Processes {
    static final String CLUSTER_FILE = "cluster.json";

    private static final String JAVA_OPTIONS = "REACHLINE_JAVA_OPTIONS";
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    private final Path root;
    private final List<String> command;

    Processes(Path root, List<String> command) {
        this.root = root;
        this.command = List.copyOf(command);
    }

    Path clusterFile() {
        return root.resolve(CLUSTER_FILE);
    }

    Path data(Peer node) {
        return root.resolve(node.name());
    }

    Path log(Peer node) {
        return root.resolve("logs").resolve(node.name() + ".log");
    }

    /** Returns a node's process. One that has since taken its id, or has ended and not been reaped, is not it. */
    Optional<ProcessHandle> find(Peer node) {
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(idFile(node))))
                    .filter(process -> runs(process, node));
        } catch (IOException | NumberFormatException neverStarted) {
            return Optional.empty();
        }
    }

    /** Starts a node that outlives this process and, where the system allows it, its terminal. */
    Process start(Peer node, LocalClusterLayout layout) throws IOException {
        NodeShare share = NodeShare.of(layout);
        List<String> words = new ArrayList<>(Files.isExecutable(SETSID) ? List.of(SETSID.toString()) : List.of());
        words.addAll(command);
        words.addAll(List.of(
                "node",
                "--data",
                data(node).toString(),
                "--cluster",
                clusterFile().toString()));
        words.addAll(List.of("--name", node.name(), "--machine", node.machine()));
        words.addAll(List.of("--host", node.host(), "--port", String.valueOf(node.port())));
        words.addAll(
                List.of("--threads", String.valueOf(share.threads()), "--memory", String.valueOf(share.memoryBytes())));
        if (layout.retentionDays() != 0) {
            words.addAll(List.of("--retention-days", String.valueOf(layout.retentionDays())));
        }
        Files.createDirectories(log(node).getParent());
        Files.createDirectories(idFile(node).getParent());
        ProcessBuilder builder = new ProcessBuilder(words)
                .directory(root.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log(node).toFile()));
        builder.environment().merge(JAVA_OPTIONS, share.javaOptions(), (users, ours) -> ours + " " + users);
        Process process = builder.start();
        process.getOutputStream().close();
        Files.writeString(idFile(node), String.valueOf(process.pid()));
        return process;
    }

    /** Java gives only the start of a command line. A node whose cluster's folder was renamed still works in that folder. */
    private boolean runs(ProcessHandle process, Peer node) {
        Path facts = Path.of("/proc", String.valueOf(process.pid()));
        try {
            String words = new String(Files.readAllBytes(facts.resolve("cmdline")), UTF_8);
            return words.contains("\0--data\0" + data(node) + "\0")
                    || (words.contains("\0--name\0" + node.name() + "\0")
                            && Files.isSameFile(facts.resolve("cwd"), root));
        } catch (IOException ended) {
            return false;
        }
    }

    private Path idFile(Peer node) {
        return root.resolve("pids").resolve(node.name());
    }
}
