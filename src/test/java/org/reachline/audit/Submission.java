package org.reachline.audit;

import java.util.Map;

/**
 * What a client asks for. The label is the idempotency key and the name of the model in the job list, where a second
 * job would show.
 *
 * @param options as the HTTP API takes them
 */
record Submission(String label, String owner, String model, Map<String, Object> options) {
    boolean has(String option, Object value) {
        return value.equals(options.get(option));
    }
}
