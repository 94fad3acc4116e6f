package org.reachline.cli.checking;

import java.io.File;
import java.util.List;
import java.util.function.UnaryOperator;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cli.exit.MisplacedSecrets;
import org.reachline.model.language.diagnostic.ModelException;

/** An argument that names neither a file nor a job may be a misplaced credential, which its result must not repeat. */
final class UnknownNames {
    private UnknownNames() {}

    /** Hides credentials in the result of an argument that has no job, and in its error if that is of another such argument. */
    static Result hiddenIn(Result result, UnaryOperator<String> hidden) {
        if (!(result instanceof Result.Unanswered none) || none.status() != Status.INVALID) {
            return result;
        }
        if (isUnknown(none.model())) {
            UnaryOperator<String> shown = hiding(none.model(), hidden);
            return new Result.Unanswered(
                    shown.apply(none.model()), shown.apply(none.job()), none.status(), shown.apply(none.error()));
        }
        return ModelException.unreadableFileIn(none.error())
                .filter(UnknownNames::isUnknown)
                .<Result>map(file -> new Result.Unanswered(
                        none.model(),
                        none.job(),
                        none.status(),
                        hiding(file, hidden).apply(none.error())))
                .orElse(result);
    }

    private static UnaryOperator<String> hiding(String name, UnaryOperator<String> hidden) {
        return text -> hidden.apply(new MisplacedSecrets(List.of(name)).unusedHiddenIn(text));
    }

    /** A digest has a secret's form, so what exists, or ends as a model's name does, keeps its name. */
    private static boolean isUnknown(String name) {
        File file = new File(name);
        return !file.exists() && !ModelFolder.MODEL_NAME.matcher(file.getName()).matches();
    }
}
