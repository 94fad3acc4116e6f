package org.reachline.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A constant that makes a model a new task each time, with the same answer. It sets the tokens of a place that nothing
 * touches. So no stored result ends such a job at once, though its stations' proofs are still reused.
 */
final class SerialNumber {
    static final String CONSTANT = "SERIAL";

    private static final int LIMIT = 2_000;

    private SerialNumber() {}

    static void addTo(Path model) throws IOException {
        String text = Files.readString(model).replaceAll("(?m)^configuration .*\\{$", "$0\n  instance plate : Plate");
        Files.writeString(model, text + "constant SERIAL = 0\nmodule Plate { place serial = SERIAL }\n");
    }

    static boolean isIn(String model) {
        return model.startsWith(Workload.COMPOSED) || model.startsWith(Workload.FACTORY);
    }

    /** A repeated submission has the same number. */
    static int of(AuditedSubmission submission) {
        return Math.floorMod(submission.label().hashCode(), LIMIT);
    }
}
