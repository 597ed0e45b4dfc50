# A search kept another network's records

Found by the model tester `pages`. A new network on the same control port and token showed the old network's search result.

**Cause.** A search continued where it had ended, whichever log answered.

**Fix.** The page reads its selection again after each launch. The network id would not do, since a restored backup has the
same one.

**Cost.** An open details dialog closes at a resume.

**Tests.** "a search drops its records when another log takes the address".
