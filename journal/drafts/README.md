Drafts of fixes, by models, on commits up to 8814055c. None has passed CI. Apply each with `git apply -3`, and delete it.
