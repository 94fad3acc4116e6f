/**
 * Compares a revision with an old model, by the contract in {@code docs/comparing.md}.
 *
 * <p>The two models say what is asked: {@code Weakenings} finds each requirement that is gone or looser. Their results say all else:
 * {@code RevisionComparer} tells new findings from known ones, and {@code PropertyEasings} and {@code NewLoops} find what newly makes
 * a requirement easier to meet. Nothing here guesses what the revision might do if it behaved otherwise.
 */
package org.reachline.check.comparison;
