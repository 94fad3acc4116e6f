package org.reachline.cli.checking;

import java.io.File;
import java.util.function.UnaryOperator;
import org.reachline.check.Result;
import org.reachline.check.Status;

/** An argument that names neither a file nor a job may be a misplaced credential, which its result must not repeat. */
final class UnknownNames {
    private UnknownNames() {}

    /**
     * Hides credentials in the result of an argument that has no job. A digest has a secret's form, so what exists, or ends as a model's
     * name does, keeps its name.
     */
    static Result hiddenIn(Result result, UnaryOperator<String> hidden) {
        File file = new File(result.model());
        if (!(result instanceof Result.Unanswered none)
                || none.status() != Status.INVALID
                || file.exists()
                || ModelFolder.MODEL_NAME.matcher(file.getName()).matches()) {
            return result;
        }
        return new Result.Unanswered(
                hidden.apply(result.model()), hidden.apply(result.job()), result.status(), hidden.apply(none.error()));
    }
}
