package org.reachline.testing;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Ports on loopback that no other test gets, even while their node is down. A JVM reserves a block of them by listening
 * on its first one until it ends.
 */
public final class ReservedPorts {
    /** Above the ports that {@code cluster up} chooses, and below those that Linux gives to outgoing connections. */
    private static final int LOWEST = 30_000;

    private static final int BLOCK_SIZE = 16;
    private static final int BLOCKS = (32_768 - LOWEST) / BLOCK_SIZE;
    private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();

    private static int next;
    private static int end;

    private ReservedPorts() {}

    /** Returns the first of so many ports in a row. */
    public static synchronized int take(int count) {
        checkArgument(count < BLOCK_SIZE, "a block has only %s ports", BLOCK_SIZE - 1);
        if (next + count > end) {
            reserveBlock();
        }
        next += count;
        return next - count;
    }

    private static void reserveBlock() {
        int start = ThreadLocalRandom.current().nextInt(BLOCKS);
        for (int block = start; block < start + BLOCKS; block++) {
            int first = LOWEST + block % BLOCKS * BLOCK_SIZE;
            if (reserve(first) && IntStream.range(first + 1, first + BLOCK_SIZE).allMatch(ReservedPorts::isFree)) {
                next = first + 1;
                end = first + BLOCK_SIZE;
                return;
            }
        }
        throw new IllegalStateException("No block of ports from " + LOWEST + " on is free");
    }

    private static boolean reserve(int port) {
        try {
            return RESERVATIONS.add(listen(port));
        } catch (IOException taken) {
            return false;
        }
    }

    private static boolean isFree(int port) {
        try (var _ = listen(port)) {
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    private static ServerSocket listen(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
