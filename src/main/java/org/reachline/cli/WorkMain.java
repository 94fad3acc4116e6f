package org.reachline.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.EOFException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cluster.node.WorkProcess;
import org.reachline.cluster.process.LogSpool;

/** The entry point of a catalog member's {@link WorkProcess}. */
public final class WorkMain {
    private WorkMain() {}

    public static void main(String[] arguments) throws IOException {
        // A supervisor may signal all processes of a node. This one must go on until its parent has handed over.
        Runtime.getRuntime()
                .addShutdownHook(
                        new Thread(() -> Uninterruptibles.awaitUninterruptibly(new CountDownLatch(1)), "stay"));
        Main.prepareProcess();
        NodeCommand.raiseLogLevel();
        var _ = LogSpool.takeOverStandardError();
        try {
            WorkProcess.run(System.in);
        } catch (EOFException _) {
            // The parent has ended before it said anything.
        }
        Runtime.getRuntime().halt(ExitCode.CLEAN);
    }

    /** Returns the command that starts it in a JVM like this one. */
    static List<String> command() {
        List<String> words = new ArrayList<>();
        words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        words.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        words.addAll(List.of("-cp", System.getProperty("java.class.path"), WorkMain.class.getName()));
        return words;
    }
}
