package org.reachline.audit;

import java.util.Map;

/**
 * What a client asks for. The label is the idempotency key and the name of the model in the job list, where a second
 * job would show.
 *
 * @param options as the HTTP API takes them
 */
record AuditedSubmission(String label, String owner, String model, Map<String, Object> options) {
    /** Adds a large file to each model, so that the members take snapshots and send them to each other. */
    static final String BULKY_OWNER = "bulky";

    boolean has(String option, Object value) {
        return value.equals(options.get(option));
    }
}
