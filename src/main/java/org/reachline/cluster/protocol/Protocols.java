package org.reachline.cluster.protocol;

import org.reachline.model.task.JudgingRules;

/** What two builds must share to work in one cluster, beyond the version of their links. */
public final class Protocols {
    /** Raise it when a message of this package, or a task or an answer in one, changes its form or its meaning. */
    private static final int MESSAGES = 2;

    /** Raise it when a result or a status gains a field or a word that an earlier command would misread. Such commands are refused. */
    public static final int RESULTS = 2;

    /** It has the rules of judging too, since the leader stores its own with every node's results. */
    public static final String VERSION = "%d.%d.%d.%d"
            .formatted(
                    MESSAGES,
                    JudgingRules.CURRENT.engines(),
                    JudgingRules.CURRENT.pnmlReader(),
                    JudgingRules.CURRENT.comparison());

    private Protocols() {}
}
