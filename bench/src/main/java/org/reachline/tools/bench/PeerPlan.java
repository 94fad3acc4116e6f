package org.reachline.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CaseFormat;
import java.util.List;
import java.util.stream.Stream;
import org.reachline.tools.bench.Ltsmin.Tool;

/** The peers that a model is timed beside, and the seconds after which each search is stopped, or 0 for no limit. */
public record PeerPlan(List<Kind> kinds, int limitSeconds) {
    /** A peer. */
    public enum Kind {
        LTSMIN,
        LTSMIN_SYMBOLIC,
        GREATSPN,
        SPIN,
        TCHECKER;

        @Override
        public String toString() {
            return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, name());
        }
    }

    public PeerPlan {
        checkArgument(limitSeconds >= 0, "--peer-limit cannot be negative");
    }

    /** Returns the peers, each with as many cores as Reachline has. */
    List<PeerChecker> checkers(Setup setup) {
        Integer threads = setup.threads();
        int cores = threads == null ? Runtime.getRuntime().availableProcessors() : threads * Math.max(1, setup.nodes());
        return kinds.stream()
                .<PeerChecker>flatMap(kind -> switch (kind) {
                    case LTSMIN -> Stream.of(new Ltsmin(setup.nodes() > 0 ? Tool.DISTRIBUTED : Tool.MULTI_CORE, cores));
                    case LTSMIN_SYMBOLIC ->
                        Stream.of(new Ltsmin(Tool.SYMBOLIC, cores), new Ltsmin(Tool.SYMBOLIC_REORDERED, cores));
                    case GREATSPN -> Stream.of(new GreatSpn());
                    case SPIN -> Stream.of(new Spin(cores));
                    case TCHECKER -> Stream.of(new Tchecker());
                })
                .toList();
    }
}
