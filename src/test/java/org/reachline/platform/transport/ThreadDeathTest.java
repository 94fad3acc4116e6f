package org.reachline.platform.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.platform.concurrent.SchedulingThread;
import org.reachline.platform.concurrent.ThreadFailures;
import org.reachline.platform.concurrent.ThreadPools;

/** Each kind of thread that fails ends its process, here one that would otherwise wait for ever. */
@Timeout(120)
class ThreadDeathTest {
    @ParameterizedTest
    @ValueSource(strings = {"pool", "periodic", "scheduled", "links"})
    void theProcessEndsWithExit3AndTheCause(String kind) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Victim.class.getName(),
                        kind)
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(process.waitFor()).isEqualTo(3);
            assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
                    .contains("reachline: stopping: the thread " + kind, "injected", "last words on injected");
        } finally {
            process.destroyForcibly();
        }
    }

    static final class Victim {
        private Victim() {}

        public static void main(String[] arguments) throws InterruptedException {
            ThreadFailures.haltOnDeath(3);
            ThreadFailures.beforeHalt(failure -> {
                System.err.println("last words on " + failure.getMessage());
                throw new IllegalStateException("these may fail too");
            });
            String kind = arguments[0];
            Runnable task = () -> {
                // A message that overflows the stack of its handler is only dropped.
                throw kind.equals("links") ? new InternalError("injected") : new StackOverflowError("injected");
            };
            switch (kind) {
                case "pool" -> ThreadPools.queueing(kind, 1).execute(task);
                case "scheduled" -> new SchedulingThread(kind).execute(task);
                case "periodic" -> {
                    var _ = new SchedulingThread(kind).scheduleWithFixedDelay(task, 1, 1, TimeUnit.MILLISECONDS);
                }
                default -> {
                    Peer self = new Peer("self", "127.0.0.1", 0, "here");
                    Credentials credentials = Credentials.generate();
                    Handlers handlers = new Handlers();
                    handlers.listen(Topic.STORE, _ -> task.run());
                    var _ = new Lane(kind, self, credentials, new LinkEncryption(credentials, _ -> true), handlers)
                            .send(self, Topic.STORE, new byte[0]);
                }
            }
            Thread.currentThread().join();
        }
    }
}
