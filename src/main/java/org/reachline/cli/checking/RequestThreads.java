package org.reachline.cli.checking;

import java.util.concurrent.ExecutorService;
import org.reachline.platform.concurrent.ThreadPools;

/** The threads on which a command waits for a cluster's replies, so that their round trips overlap. */
public final class RequestThreads {
    private static final int AT_ONCE = 24;

    private RequestThreads() {}

    /** The command's arguments limit the queue. */
    public static ExecutorService create() {
        return ThreadPools.queueing("request-", AT_ONCE);
    }
}
