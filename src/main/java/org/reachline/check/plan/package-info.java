/** Decides how one task is answered: from the store, by composition or by exploration. */
package org.reachline.check.plan;
