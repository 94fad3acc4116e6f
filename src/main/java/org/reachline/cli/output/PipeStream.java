package org.reachline.cli.output;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.concurrent.ThreadPools;

/**
 * Opens and writes a pipe on a thread of its own. So the caller's wait for a reader ends at an {@link Interruption}, though the system
 * call does not.
 */
final class PipeStream extends OutputStream {
    private static final Duration POLL = Duration.ofMillis(50);

    private final ExecutorService thread = ThreadPools.withStacks("pipe-", 1, 0);
    private final OutputStream pipe;

    PipeStream(Callable<OutputStream> opening) throws IOException {
        pipe = await(opening);
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int from, int count) throws IOException {
        var _ = await(() -> {
            pipe.write(bytes, from, count);
            return count;
        });
    }

    @Override
    public void close() throws IOException {
        thread.shutdownNow();
        pipe.close();
    }

    private <T> T await(Callable<T> call) throws IOException {
        Future<T> result = thread.submit(call);
        while (true) {
            try {
                return requireNonNull(Uninterruptibles.getUninterruptibly(result, POLL));
            } catch (TimeoutException _) {
                Interruption.poll();
            } catch (ExecutionException failure) {
                Throwables.throwIfInstanceOf(requireNonNull(failure.getCause()), IOException.class);
                throw new IllegalStateException(failure);
            }
        }
    }
}
