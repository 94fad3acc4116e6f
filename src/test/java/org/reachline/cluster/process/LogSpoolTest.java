package org.reachline.cluster.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LogSpoolTest {
    @Test
    void aReaderThatStopsCostsOnlyLinesAndIsToldOfThem() throws IOException, InterruptedException {
        Pipe pipe = Pipe.open();
        try (BufferedReader reader = new BufferedReader(Channels.newReader(pipe.source(), UTF_8));
                Pipe.SinkChannel sink = pipe.sink()) {
            PrintStream log = new PrintStream(new LogSpool(Channels.newOutputStream(sink)), false, UTF_8);
            String padding = " " + "x".repeat(1000);
            for (int line = 1000; line < 5000; line++) {
                log.println(line + padding);
            }

            int next = 1000;
            for (String line = reader.readLine(); !line.isEmpty(); line = reader.readLine()) {
                assertThat(line).isEqualTo(next++ + padding);
            }
            assertThat(next).isBetween(2000, 4000);
            assertThat(reader.readLine()).contains("Lines are missing here");

            CompletableFuture<Boolean> goesOn = CompletableFuture.supplyAsync(
                    () -> reader.lines().anyMatch("later"::equals), Thread::startVirtualThread);
            while (!goesOn.isDone()) {
                log.println("later");
                Thread.sleep(10);
            }
            assertThat(goesOn).isCompletedWithValue(true);
        }
    }

    @Test
    void aSlowReaderGetsTheLastLines() {
        ByteArrayOutputStream slow = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(400));
                super.write(bytes, offset, length);
            }
        };
        LogSpool spool = new LogSpool(slow);
        spool.write('a');
        spool.write('b');

        spool.drain();

        assertThat(slow.toString(UTF_8)).isEqualTo("ab");
    }
}
