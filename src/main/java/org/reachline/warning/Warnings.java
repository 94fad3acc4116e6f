package org.reachline.warning;

import java.util.ArrayList;
import java.util.List;
import org.reachline.language.ParsedModel;
import org.reachline.model.Configuration;
import org.reachline.task.Share;
import org.reachline.warning.Warning.Kind;

/** Finds the signs that a fully checked model passes for the wrong reason. */
public final class Warnings {
    private Warnings() {}

    /** Returns the warnings, given a share for each of the model's configurations. */
    public static List<Warning> of(ParsedModel parsed, List<Share> shares) {
        List<Warning> warnings = new ArrayList<>();
        for (int index = 0; index < shares.size(); index++) {
            Configuration configuration = parsed.model().configurations().get(index);
            if (shares.get(index).states().signum() == 0) {
                warnings.add(new Warning(
                        Kind.NEVER_ENTERED,
                        configuration.location(),
                        "configuration " + configuration.name() + " is never entered"));
            }
        }
        return warnings;
    }
}
