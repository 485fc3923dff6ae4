# The whole venue on one machine

## The question for a large machine

Where does the time go at 30,000 browsers, once signatures are checked ahead and members are fetched first? One run with those changes was slower than the run before, and had not ended after seven minutes. Was that its host, or a fault?
